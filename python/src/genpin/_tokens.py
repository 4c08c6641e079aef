"""The part of a session token that a client needs to order it."""

import base64

from genpin._errors import new_value_error

# Every release puts the generation after the kind (1 byte) and the hash of the cluster id (8 bytes).
_GENERATION_BYTES = slice(9, 17)


def decode_generation(session_token: str) -> int:
    """Return the generation of session_token. The gateway that receives the token checks the rest."""
    try:
        data = base64.urlsafe_b64decode(session_token + "==")
    except (TypeError, ValueError):
        data = b""
    if len(data) < _GENERATION_BYTES.stop:
        raise new_value_error("token", session_token, "expected the session token of a session, an answer or a receipt")
    return int.from_bytes(data[_GENERATION_BYTES])
