# N609: A 405 answer had no body

**How it showed.** An independent tester of the clients and connectors used a wrong method, and got none of the JSON that `docs/reference/api.md` promises for a failure.

**Cause.** The router's default answered.

**Fix.** It answers like every other failure.

**Test.** The end of `test_a_download_of_weights_goes_on_from_any_byte_of_the_same_file` in `python/tests/test_hugging_face.py`.

**Cost.** None.
