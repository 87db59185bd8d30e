# The API, its clients and security: decisions

| Entry | Decision |
|---|---|
| [users-budgets](users-budgets.md) | Each costly request has a thread of its own, and each user a few turns. |
| [exports-and-lost-data](exports-and-lost-data.md) | Downloads are limited for each user, and lost data is named. **Partly gone:** `init.job`. |
| [job-logs-and-trackers](job-logs-and-trackers.md) | A job's log is one bounded record in the metadata store. |
| [dashboard](dashboard.md) | The server reduces a job's records to the points of a plot. |
| [tokens-only-over-tls](tokens-only-over-tls.md) | A client learns the pool's authority from an answer that is signed with its token. |
