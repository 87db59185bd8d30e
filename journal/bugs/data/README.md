# Data: bugs

| Ids | What went wrong |
|---|---|
| [C3](c3-prepare-overwrites-on-s3.md) | `data prepare` to S3 overwrote the user's objects, and could ruin a finished data set. |
| [C4](c4-data-that-has-moved.md) | No command could read a folder whose data had moved. |
| [C8](c8-not-utf8.md) | Text that was not UTF-8 was silently replaced with U+FFFD. |
| [C9](c9-parquet-key-order.md) | Conversations from Parquet had their keys sorted. |
| [C10](c10-space-at-each-cut.md) | A tokenizer in the style of Llama 2 got a space every 64 KiB. |
| [C12](c12-end-of-turn.md) | With OLMo 3's chat template, the end of every answer but the last had no loss. |
| [C13](c13-templates-as-in-python.md) | Chat templates were rendered otherwise than by transformers. |
| [C18](c18-damaged-input.md) | Damaged input files were passed over or taken in without a word. |
| [C19](c19-resume-while-s3-is-down.md) | `run` could not resume while the S3 server was down, although the cache was full. |
| [N133](n133-null-keys-and-reasoning.md) | Null keys and reasoning reached a chat template otherwise than in transformers. |
| [N262](n262-text-in-templates.md) | A chat template treated some text otherwise than Python does. |
| [N263](n263-tokens-and-templates-of-a-tokenizer.md) | A tokenizer's template for tools, and most of its special tokens, were ignored. |
| [N264](n264-rare-values-in-templates.md) | A chat template still gave another text than in Python. |
| [N421](n421-more-text-and-tokens-in-templates.md) | A chat template still differed from transformers in a few filters and tokens. |
| [N602](n602-tokens-beside-the-tokenizer.md) | `data prepare` ignored tokens that only the files beside a `tokenizer.json` declare. |
| [N606](n606-outage-in-a-listing.md) | `data prepare` gave up after 3 s if S3 went down while it listed a later source. |
| [N607](n607-s3-after-a-fork.md) | `Batches` on S3 could not be read in a worker of a `DataLoader`. |
| [N682](n682-templates-that-abort-or-hang.md) | Some templates aborted `data prepare`, or took very long. |
| [N711 and N712](n711-n712-special-tokens-split-or-listed-twice.md) | Other tokens than in transformers, where special tokens are split or listed twice. |
| [N727 and N732](n727-n732-tokens-unlike-those-of-transformers.md) | `data prepare` gave other tokens than transformers for Llama 2's layout, and in long Chinese documents. |
| [N735](n735-a-cut-within-a-token.md) | `data prepare` could cut a long document within a token. |
| [N736 and N737](n736-n737-llamas-class-of-tokenizer.md) | Folders that name Llama's class of tokenizer. |
| [N743 and N744](n743-n744-tokens-that-are-spelled-or-declared.md) | An end of a turn that the template spells, and added tokens beside `tokenizer.json`. |
| [N861](n861-batches-of-a-fork.md) | `Batches` refused the job file of a fork. |
| [N971](n971-long-numbers-and-other-classes.md) | `data prepare` differed from transformers in long numbers, and for four more classes. |
| [N975](n975-megatrons-cached-indices.md) | `data prepare` took Megatron's cached indices for tokens. |
| [N979](n979-rarer-classes-of-tokenizer.md) | Rarer classes of tokenizer split text otherwise than `data prepare` did. |
| [N980](n980-types-whose-folders-name-a-wrong-class.md) | A Qwen3.5 folder got Qwen2's rules for splitting text. |
| [N1124](n1124-messages-and-tools-as-json-text.md) | `data prepare` took tools and messages that were JSON text for other things. |
| [N1127](n1127-answers-that-nothing-closes.md) | With GLM's template, nothing that ends a tool call or an earlier answer had a loss. |
| [N1230](n1230-messages-beside-a-text.md) | `data prepare` dropped a conversation whose record had a null `text`. |
| [N1231](n1231-tools-that-no-template-prints.md) | The fix of N1124 refused tools that were text although the template printed none. |
| [N1232](n1232-rstrip-and-added-white-space.md) | A token with `rstrip` swallowed an added token of white space. |
| [N1233](n1233-blocks-that-open-the-next-turn.md) | With GLM's `{% generation %}` templates, an export ran on past a tool call. |
| [N1250](n1250-documents-beside-a-chat-source.md) | The fix of N1230 refused documents beside a source of conversations. |
| [RN1, RN2, MD16](rn1-rn2-md16-named-tokens.md) | A data set forgot the names of tokens that it did not use. |
| [EX7, EX8](ex7-ex8-parquet-as-json.md) | Conversations from Parquet had other text than from JSONL. |
| [EX9](ex9-working-folders.md) | Spark's unfinished parts were read as data. |
| [EX10](ex10-lfs-pointers.md) | Pointers of Git LFS were trained as text. |
| [EX16](ex16-a-failed-read.md) | One failed read made a shard's raw JSON the training text. |
| [EX18](ex18-other-roles.md) | Answers with the role `gpt` had no loss. |
| [EX19](ex19-spaces-and-delimiters.md) | CSV kept its quotes after a space, and a comma hid semicolons. |
| [RN3, RN4](rn3-rn4-sets-that-were-trained-on.md) | One of `eval.sets` scored conversations that the job had trained on. |
| [RN14](rn14-a-sets-end-of-text.md) | A set was masked at the job's end-of-text token and not at its own. |
| [RN5, SU7](rn5-su7-where-a-source-goes-on.md) | A fork lost its place in a source. |
| [RN6, RN7](rn6-rn7-inherited-phases.md) | A fork misread the phases that it inherited. |
| [RN8](rn8-many-phases.md) | A mixture with many short phases starved a source. |
| [FX2](fx2-a-spaced-quote-merges-rows.md) | The fix of EX19 merged rows. |
| [FX3, CN4, CN5, CN10](fx3-cn4-cn5-cn10-working-folders.md) | The fix of EX9 skipped source code, and missed other working folders. |
| [CN6, CN9](cn6-cn9-tables-taken-for-side-files.md) | A table was taken for text or for a side file. |
| [CN7](cn7-a-template-with-more-text.md) | `--from` ignored `--chat-template` when it added text. |
| [CN8](cn8-times-from-parquet.md) | A date in a tool call from Parquet was trained in another spelling. |
| [CL6](cl6-a-listing-without-bound.md) | A `data.path` that named a large prefix on S3 took the server's memory. |
| [EX1 to EX6](ex1-ex6-faults-of-s3.md) | One ordinary fault of S3 ended an upload, a copy or a prune. |
| [MD15](md15-slow-tensors.md) | Large tensors never loaded from a slow S3. |
| [RN24](rn24-an-index-outside-the-cache.md) | A chat job could not restart from a full cache. |
| [CL7](cl7-an-outage-as-bad-input.md) | An outage of S3 made a job with `init.path` bad input. |
| [CT13, CT16](ct13-ct16-more-that-from-lost.md) | `--from` still lost a BOS token, and kept a replaced template for tools. |
| [RN19](rn19-killed-among-the-moves.md) | A writer that was killed in an existing folder could not be repeated. |
| [RN15, CT11](rn15-ct11-the-fork-that-run-prints.md) | The fork that `run` printed could not be used. |
| [RN21, SU13](rn21-su13-a-repeated-fork-without-its-parent.md) | A repeated fork needed its parent and that job's data. |
| [CT1, CT2](ct1-ct2-a-later-phase-changed-earlier-steps.md) | A fifth phase changed the steps before it. |
| [CT3, CT4, CT5](ct3-ct4-ct5-phases-of-later-forks.md) | Later forks still misread their phases. |
| [CT12](ct12-a-pandas-table-beside-a-script.md) | A table of pandas beside a script was trained as raw JSON. |
| [CT10](ct10-the-report-of-a-job-with-many-phases.md) | `Batches` of an older job's report gave other tokens. |
| [JB1, JB4, JB6](jb1-jb4-jb6-what-the-fixes-of-binding-left.md) | Three fixes of binding each left a case. |
| [Without an id](a-class-by-the-repositorys-name.md) | A tokenizer on the hub got another class than transformers takes for its name. |
| [EX18 again](ex18-calls-under-another-role.md) | Turns with the role `function_call` or `agent` had no loss. |
| [E22](e22-data-of-earlier-releases.md) | Data that an earlier release prepared wrongly was trained on in silence. |
| [PR1, PR2](pr1-pr2-a-side-file-as-the-corpus.md) | A small side file took the place of the corpus. |
| [KN2, KN3](kn2-kn3-a-table-in-one-object.md) | A table in one JSON object was told by sizes. |
| [KN6](kn6-nanoseconds-from-parquet.md) | A time in nanoseconds from Parquet was trained as an integer. |
| [KN5](kn5-an-end-of-text-within-a-document.md) | Text after a spelled end-of-text token began a new document. |
| [KN8](kn8-another-padding-token.md) | A repeated `data prepare` ignored a new padding token. |
| [IN4, IN5](in4-in5-tables-and-documents-in-one-object.md) | A table in one JSON object was trained as text, and small documents were refused as tables. |
| [IN6](in6-an-unused-nan-in-parquet.md) | A NaN that no template reads had conversations from Parquet refused. |
| [A lead](a-delta-tables-removed-files.md) | A Delta table's removed files were trained on. |
| [A lead](a-cached-manifest-of-another-data-set.md) | An export took the padding token of another data set on S3. |
| [A lead](a-cut-beside-a-normalized-end-of-text.md) | A cut beside a normalized end-of-text token changed a few tokens. |
| [TR2](tr2-a-decimal-that-a-template-tests.md) | A decimal from Parquet was always true in a template. |
| [TR3](tr3-a-delta-tables-missing-file.md) | A Delta table that lacks a data file was prepared. |
| [Without an id](removed-files-of-partitions-and-other-tables.md) | The removed files of a Delta partition, and of Iceberg and Hudi tables, were trained on. |
| [IN4 again](in4-many-small-tables.md) | Five or more small JSON tables were read as text. |
| [OU3 to OU8](ou3-ou8-conversations-trained-wrongly.md) | Conversations lost text, got a second generation prompt, or ignored the keys of other trainers. |
| [OU11 to OU14](ou11-ou14-files-that-are-not-the-corpus.md) | Test splits, masks, backups and raw JSON were trained on. |
| [More of both](more-keys-masks-and-splits.md) | A `context`, a rejected example, a mask in an array and `split=test` were not heeded. |
| [Other names](masks-lists-and-copies-under-other-names.md) | Masks beside a text or under other keys were dropped, and a second download was read. |
| [PU1, PU2](pu1-pu2-a-layout-by-its-keys.md) | Rows of a mixed table vanished, and a text won over its masked tokens. |
| [PU8, PU9, PU12, G18](pu8-pu9-pu12-g18-values-that-nothing-read.md) | Passages, prompts, flags and masks were dropped without a word. |
| [PU4, PU10](pu4-pu10-a-mask-by-prefixes.md) | A tool's result had a loss, the start of an answer had none, and agents' conversations were refused. |
| [PU5, PU13](pu5-pu13-kimis-template.md) | Under Kimi K2 Thinking's template, an answer got two thoughts, and every call was refused. |
| [PU6, PU7](pu6-pu7-bounds-of-packed-samples.md) | Packed rows lost their samples' bounds, and NeMo's mask was off by one token. |
| [PU3, CN18](pu3-cn18-an-epoch-by-tokens.md) | One epoch left out a quarter of one source's conversations, and repeated the other's. |
| [PU11](pu11-the-subsets-of-a-card.md) | A hub folder's subset `all` was read beside its parts. |
| [RS6](rs6-the-last-bit-of-a-score.md) | A Unigram tokenizer broke ties otherwise than `AutoTokenizer`. |
| [FL1 to FL10](fl1-fl10-what-the-new-method-got-wrong.md) | The accounting of records trained on ids, padding and an empty result, and refused published metadata. |
