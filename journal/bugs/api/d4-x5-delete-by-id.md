# D4, X5: `delete` deleted another job when one job's id was another's name

**How it showed.** `DELETE jobs/tide`, sent twice, deleted the job with that id and then the job with that name. An administrator's
`trimtab delete junk`, for a user's job with the id `ocean`, deleted the administrator's own job named `ocean`. `steps` and `export` read the wrong job in the same way.

**Cause.** A client turned a word into an id and sent that, and the server looked the id up again as an id or a name.

**Fix.** `id:ID` is only ever an id. The Rust client sends it on every route that follows a look-up, and so do the Python package and the dashboard's links and requests.
A deleted job keeps its id, which gives 404 and is not tried as a name. That left one way for a repeated `DELETE` to reach a second job: an administrator deletes
their own job by name, and the name then means a user's job. That request is refused with 409. `trimtab delete` is not affected, since it sends the id.

**Tests.** `job_ids.rs` among the end-to-end tests. No test has the Python package or the dashboard meet such a pair of jobs.

**Cost.** A job whose name is the id of a deleted job of the same user must be given by its id, and the 404 names it. This client needs a server that knows `id:`.
`status` now sends its two requests one after the other.
