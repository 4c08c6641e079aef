# K62: a `(str, Enum)` label was saved as `Plan.GOLD`

- **Found by** an independent tester (a model).
- **How it showed.** A filter with the same value missed the document.
- **Cause.** Labels were built with an f-string.
- **Fix.** Label names and values use the characters of a `str` subclass.
- **Test.** `test_string_enum_is_its_value`.
- **Cost.** None.
