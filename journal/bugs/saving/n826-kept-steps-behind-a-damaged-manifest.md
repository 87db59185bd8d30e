# N826: kept steps could not be read if every copy of the newest manifest was damaged

**How it showed.** An independent tester of the fixes flipped a bit in both copies. `export --step` and `fork --step` of a whole kept step were answered with 503 until they gave up.

**Cause.** The way round a lost manifest, from [N811](n811-kept-steps-behind-a-lost-one.md), was taken only if no host listed the file. Damaged copies stay listed.

**Fix.** The newest manifest is lost to readers once every host has answered and none has a good copy, as it already was to `status`.

**Test.** `kept_steps_are_exported_and_forked_when_every_copy_of_the_newest_manifest_is_damaged`.

**Cost.** Other reads of such a job get 410 where they got 503. While a host is absent and not forgotten, all of them still get 503.
