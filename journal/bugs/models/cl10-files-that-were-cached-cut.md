# CL10 again. Files that an earlier release had cut short stayed in the cache

**Found by** the project's own notes on an earlier fix.

**How it showed.** Half of a chat template went on being used, and half of the weights failed every later command.

**Cause.** A file that existed counted as whole, and earlier pins list no sizes.

**Fix.** JSON and safetensors are judged by their own format. A text is compared once with the hub's, and is fetched again if it is only the start of that. Going by the size was rejected, since the guide has users edit a folder's files.

**Test.** `test_a_file_that_an_earlier_release_cut_short_is_fetched_again` and `test_a_cache_without_sizes_keeps_its_edits_and_needs_no_hub`.

**Cost.** One request for each such text. Without the hub, the text is used unchecked, after up to 5 s.
