"""A session keeps the token of an earlier epoch until a read has confirmed it."""

from genpin._tokens import SessionTokens

LATER_EPOCH = 1 << 40


def test_session_keeps_one_token_for_each_unconfirmed_epoch() -> None:
    unconfirmed = SessionTokens()
    tokens = SessionTokens()
    for generation in (5, 7, 6, LATER_EPOCH + 2, LATER_EPOCH + 1):
        tokens = tokens.add(generation, str(generation), unconfirmed)
    assert tokens.join() == f"7.{LATER_EPOCH + 2}"
    assert tokens.add(LATER_EPOCH + 2, "response", tokens).join() == str(LATER_EPOCH + 2)
