# Debezium's placeholder became a vertex's features

**Found by.** The tester of the connectors.

**How it showed.** An update that left a large `integer[]` of 28 elements alone set the features to 95, 95, 100 and so on.

**Cause.** Those are the bytes of `__debezium_unavailable_value`. It was refused only if its length was wrong.

**Fix.** A mapped column that holds it as text, in an array or as integers counts as missing, and the record is bad. Those forms are from Debezium's `UnchangedToastedPlaceholder`.

**Test.** `test_the_placeholder_for_an_array_is_no_features` in `tests/connectors/test_debezium_keys.py`.

**Cost.** A comparison for each mapped column. Another `unavailable.value.placeholder` is not recognised.

**Options.** Keeping the old value would need a state for vertices.
