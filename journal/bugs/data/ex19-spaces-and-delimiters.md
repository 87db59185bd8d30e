# EX19. CSV kept its quotes after a space, and a comma hid semicolons

**Found by** an independent tester of other people's files, a model.

**How it showed.** `0, "some text"` gave a document with both quotes, and the header `Weight, kg;text` was refused.

**Cause.** A space began a bare cell, and any comma in the header chose the delimiter.

**Fix.** Spaces before an opening quote are skipped, and the delimiter is the first that yields the field.

**Test.** `spaces_before_a_quote_and_commas_in_a_header_change_no_document`, which failed before the fix.

**Cost.** A cell that begins with a space and a stray quote is now refused.
