# K30: NumPy scalars raised a bare `ValueError` in Python

- **Found by** an earlier run.
- **How it showed.** A feature or property of a NumPy type failed outside `GenpinError`.
- **Cause.** Protobuf converted the values.
- **Fix.** Already fixed: the client converts them itself, and refuses the rest with `InvalidArgumentError`. The other parts of K30 are in the servers.
- **Test.** `test_numpy_values_and_times_are_kept`, `test_refusal_names_the_column`.
- **Cost.** None.
