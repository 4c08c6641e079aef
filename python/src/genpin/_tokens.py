"""The part of a session token that a client needs to order it."""

import base64
from collections.abc import Mapping
from dataclasses import dataclass, field

from genpin._errors import new_value_error

# Every release puts the generation after the kind (1 byte) and the hash of the cluster id (8 bytes).
_GENERATION_BYTES = slice(9, 17)
_SEPARATOR = "."
# Of two generations that are closer than this, one descends from the other.
_NEAR_DISTANCE = 1 << 24


def decode_generation(session_token: str) -> int:
    """Return the generation of session_token. The gateway that receives the token checks the rest."""
    try:
        data = base64.urlsafe_b64decode(session_token + "==")
    except (TypeError, ValueError):
        data = b""
    if len(data) < _GENERATION_BYTES.stop:
        raise new_value_error("token", session_token, "expected the session token of a session, an answer or a receipt")
    return int.from_bytes(data[_GENERATION_BYTES])


@dataclass(frozen=True)
class SessionTokens:
    """The newest token of each epoch that no read has confirmed yet, and usually one.

    A higher generation of another epoch does not imply a lower one, which a rollback may have discarded.
    """

    by_generation: Mapping[int, str] = field(default_factory=dict)

    @classmethod
    def parse(cls, session_token: str) -> "SessionTokens":
        """Reverse join."""
        parts = session_token.split(_SEPARATOR) if isinstance(session_token, str) else [session_token]
        return cls({decode_generation(part): part for part in parts if part != ""})

    def join(self) -> str:
        """Return the session token that requires every generation."""
        return _SEPARATOR.join(self.by_generation.values())

    def add(self, generation: int, session_token: str, ancestors: "SessionTokens") -> "SessionTokens":
        """Return the tokens that also require generation, which is known to descend from ancestors."""
        kept = {
            held: token
            for held, token in self.by_generation.items()
            if held >= generation or (generation - held >= _NEAR_DISTANCE and held not in ancestors.by_generation)
        }
        if generation != 0 and not any(0 <= held - generation < _NEAR_DISTANCE for held in kept):
            kept[generation] = session_token
        return SessionTokens(kept)
