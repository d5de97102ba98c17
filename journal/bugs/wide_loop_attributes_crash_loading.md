# A model file whose self loops had unused attributes raised `ValueError`

**How it showed.** Attention's self loop had more attributes than any of its sources used. Loading that file failed. `export` makes no such file.

**Found by.** The review of `4293658`, with its fuzzer.

**Cause.** All of them were copied into room for those that are used.

**Fix.** Only those that are used are copied.

**Test.** `test_a_self_loop_may_have_more_attributes_than_attention_uses`.

**Cost.** None.
