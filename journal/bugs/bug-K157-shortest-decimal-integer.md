# K157: an integer that is only the shortest decimal of a float64 was stored as another

- **Found by** an independent tester (a model).
- **How it showed.** 1234567890123456800 was accepted, and Python read 1234567890123456768.
- **Cause.** A number counted as exact if its shortest decimal round-tripped.
- **Fix.** Between 2^53 and 10^21, a decimal string, a `Decimal`, a `jsonb` number and a property that JSON writes as an integer must equal the float. A JSON feature number is still accepted: only a float column takes it, and JavaScript and Go write every float of that range in this form.
- **Test.** `TestIntegerThatIsOnlyTheShortestFormOfAFloatIsInexact`, `test_inexact_property_is_a_value_error`, `test_refusal_names_the_column`.
- **Cost.** A float property of that range needs an exponent in JSON, and `client.NewProperties` refuses most such floats.
- **Capture** had its own comparison for a `float64` feature, and now uses the same function (`TestInvalidValuesStopOrAreOmitted`).
