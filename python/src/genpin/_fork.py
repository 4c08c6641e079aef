"""What the client needs to keep working in a forked process."""

import os
import threading

STATE_LOCK = threading.RLock()
"""Guards short changes of state that threads share. No other thread holds it during a fork."""

_fork_count = 0


def get_fork_count() -> int:
    """Return a number that differs between a process and its forked children."""
    return _fork_count


def _start_child() -> None:
    global _fork_count
    _fork_count += 1
    STATE_LOCK.release()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=STATE_LOCK.acquire, after_in_parent=STATE_LOCK.release, after_in_child=_start_child)
