# N144, N145: a host's refusal tells of files outside the data roots

**How it showed.** In an attack on the fix of X6 and X14. A user paused their job, exchanged its `dataset.json` for a link to a file outside the roots, and resumed it.
The job's reason then quoted the number with which that file began (N144). It also differed from the reason for a link to a missing file (N145).

**Cause.** Hosts do not know the roots, and follow any link. serde's message quotes a string or a number that stands where an object should.

**Fix of N144.** A manifest that is no JSON object is refused without a quotation. The test is `the_refusal_of_a_file_that_is_no_manifest_does_not_quote_it`. It costs nothing.

**N145 is open,** and no fix was built. One message for every refusal would not be enough: a link that passes through a folder outside and back to the job's data works only if that folder exists.
Hosts need the roots, and must open data and initial weights as the server does. By reading, a refusal also gives a file's size, the start of a digest, a model's sizes,
and a value of the wrong type under a key that a manifest or a header has too. The case is `N145` in `audit/known_issues/security.py`.
