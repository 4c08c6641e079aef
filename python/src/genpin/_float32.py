"""Converts a float32 to the float of its shortest decimal, so that 0.1 is read back as 0.1 as in every interface.

The decimals that identify a float32 lie within half its spacing. With 10**k the largest power of ten up to that
spacing, the range has at most one multiple of 10**(k+1), and if it has none, the nearest multiple of 10**k is the
answer. That takes a dozen float operations. values.WidenFloat32 is the same in Go.
"""

import math
import struct
from collections.abc import Sequence
from decimal import ROUND_HALF_UP, ROUND_UP, Context

_FLOAT32 = struct.Struct("<f")
_OVERFLOW_MAGNITUDE = 2.0**128 - 2.0**103
# The biased exponents for which both powers of ten are exact, and the spacing is below 1.
_FAST_EXPONENTS = range(77, 150)


def _build_scales() -> list[tuple[float, float, float]]:
    """Return 10**-(k+1), 10**-k and the squared half spacing, by the upper 16 bits. NaN selects the slow path."""
    scales = [(1.0, math.nan, 0.0)] * (1 << 16)
    scales[0] = (1.0, math.nan, 2.0**-400)  # lets zero pass
    for exponent in _FAST_EXPONENTS:
        spacing = 2.0 ** (exponent - 150)
        digit_count = -math.floor(math.log10(spacing))
        entry = (float(10 ** (digit_count - 1)), float(10**digit_count), (spacing / 2) ** 2)
        for start in (exponent << 7, 0x8000 | exponent << 7):
            scales[start : start + 128] = [entry] * 128
    # The spacing below a power of two is smaller, which changes the result only for 2**-47 and 2**-12.
    for exponent in (80, 115):
        scales[exponent << 7] = scales[0x8000 | exponent << 7] = scales[1]
    return scales


_SCALES = _build_scales()


def widen_floats(numbers: Sequence[float], upper_halves: Sequence[int]) -> list[float]:
    """Convert float32 values, given with the upper 16 bits of each."""
    scales = _SCALES
    rounder = 1.5 * 2**52  # adding and subtracting it rounds to an integer, several times faster than round()
    widened = []
    for number, upper_half in zip(numbers, upper_halves, strict=True):
        coarse, fine, limit = scales[upper_half]
        short = (number * coarse + rounder - rounder) / coarse
        error = short - number
        widened.append(short if error * error < limit else (number * fine + rounder - rounder) / fine)
    if math.isnan(sum(widened)):
        return [_widen_slowly(old) if math.isnan(new) else new for old, new in zip(numbers, widened, strict=True)]
    return widened


def _widen_slowly(number: float) -> float:
    encoded = _FLOAT32.pack(number)
    for digit_count in range(1, 10):
        if abs(math.frexp(number)[0]) == 0.5:  # above a power of two, the range is twice as wide as below it
            contexts = [Context(digit_count, rounding) for rounding in (ROUND_HALF_UP, ROUND_UP)]
            candidates = [float(context.create_decimal_from_float(number)) for context in contexts]
        else:
            candidates = [float(f"{number:.{digit_count}g}")]
        for candidate in candidates:
            if abs(candidate) < _OVERFLOW_MAGNITUDE and _FLOAT32.pack(candidate) == encoded:
                return candidate
    return number


def widen_float(number: float) -> float:
    """Convert one float32 value."""
    return widen_floats([number], [int.from_bytes(_FLOAT32.pack(number)[2:], "little")])[0]
