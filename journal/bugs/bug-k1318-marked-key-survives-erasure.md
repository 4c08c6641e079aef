# K1318: a key that Python has marked survives its entity's erasure

An independent tester (a model) marked a phone number with `mark_invalid(put_key(...))` and erased its customer. `genpin invalid` still listed the number.

A mark names its entity in `item.target_id`, and the Python client did not copy `entity_id` there. It now does, unless the id is too long to be one. The protocol's comment and the manual tell other clients to.
Refusing a mark without the field was not an option: released clients send those, and a row's entity can be the value that is invalid.

Test: `test_erasure_deletes_a_marked_key`.
