# CL10. A download that was cut short was taken for whole

**Found by** an independent tester of the clients, a model.

**How it showed.** Behind a proxy that states no length, `export` left half of the weights, and the hub's cache kept half of a template.

**Cause.** Both relied on HTTP's framing alone.

**Fix.** Each file of an export is checked by its own format, and the download goes on. A file of the hub must have the listed size and SHA-256. Where nothing gives a size, two replies must end at the same byte.

**Test.** `a_download_goes_on_after_a_cut_in_a_reply_without_a_length` and `test_a_fetch_outlasts_a_fault`.

**Cost.** Weights from the hub are read once more. Files that were cached already are [checked apart](cl10-files-that-were-cached-cut.md).
