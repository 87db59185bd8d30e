# N1000: a flood of reads stopped everyone's training

**How it showed.** An independent tester found two cases. A user with 200 queued jobs read `GET /v1/jobs` on 100 connections, and another user's job fell from 8 to 0.1 steps a second,
while his `status` got 503. A stranger who read `/v1/openapi.json` in the same way took a job from 12 steps a second to under 1. Nothing was lost.

**Cause.** Only the routes that were known to be costly had a budget. All others, and every TLS handshake, ran on the threads that commit steps and renew the lease, so each part of a commit waited
behind every request that was ready. Each request also put a read of the lease into the store's queue, ahead of the commits.

**Fix.** It holds for every route, present or future.

- Connections and their requests run on one thread of their own. It has no runtime of its own, since a request may start a job's task or open a socket to a host, which training then depends on.
- Each caller gets at most half of that thread's processor time, which keeps other users' requests prompt, and bounds how long one user holds the lock on the leader's state.
  Only the start of a request waits, because one that has begun may hold a lock that a commit needs.
- Requests share their reads of the lease. One read serves all that asked before it began, so the guarantee is the same.

The OpenAPI description is also built once. The scheduler now remembers how many hosts each job wants, since a flood of orders made it work that out for every queued job each time.
On a busy machine such a flood took a job from 10.6 to 2.8 steps a second before that change, and from 11.2 to 9.4 after it. No test covers that, since only speed shows it.

In the tester's cases the job now goes from 9.7 to 6.9 steps a second, with `status` answered at once, and from 11.3 to 10.8.

A first version counted the time that the thread had waited for a core as part of the caller's pause. On a busy machine one user's queue then ran without a break, and others waited for up to 16 s. The test showed that.

**Tests.** [Two tests](../project/a-race-of-two-speeds.md) in `budgets.rs` fail without the fix. `a_request_that_keeps_its_thread_busy_stops_no_task_of_the_server` guards the thread.

**Cost.** Requests without a budget, and TLS, now have one core and not four, and one user has half of it. A request may wait for the end of a read of the lease before its own begins.
