# K7: the clients rounded integers above 2^53

- **Found by** an earlier run.
- **How it showed.** A filter returned another account's document.
- **Cause.** `structpb.NewStruct` and Python's `Struct.update` convert every number to a float64.
- **Fix.** Already fixed by `client.NewProperties`, `client.NewFeatureValues` and the Python conversions, which refuse such a number; see `value-conversion.md`. K157 was a remainder.
- **Test.** `client/values_test.go`; `test_numbers_have_the_expected_forms`, `test_inexact_property_is_a_value_error`.
- **Cost.** None.
