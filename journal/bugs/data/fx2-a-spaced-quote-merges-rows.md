# FX2. The fix of EX19 merged rows

**Found by** an independent tester of the fixes, a model.

**How it showed.** Cells such as ` " It begins` and ` ends here "` became one document.

**Cause.** Spaces before a quote were skipped in every table.

**Fix.** TSV takes them as text. In CSV such a quote may span lines only if the header pads its cells too. Refusing it always was tried first, and refused sound padded files.

**Test.** `quotes_after_spaces_never_merge_rows`.

**Cost.** None.
