# N343: a late attempt without a sequencer can undo a later order

**How it showed.** This is what is left of [N82](n82-a-late-attempt.md). A `resume` over plain HTTP lay unread in a frozen standby, and its connection stayed open. The client repeated it at the leader, and paused the job.
Once the standby ran again, the `resume` took effect. When the client had closed the connection, none of 85 such attempts did.

**Cause.** A server adds a sequencer when it reads the request, and cannot tell how long that was on its way.

**Fix, for a frozen server.** The server asks the kernel how long ago the connection's data came (`TCP_INFO`), and counts the request as held since then. It also asks when it accepts a connection,
because a TLS client's request waits for the handshake. The rule for held requests then refuses it with 503 if a later order of its user has overtaken it.

**Why the rest cannot be fixed.** An attempt that was held up in the network, or while the server's whole machine was frozen, reaches the kernel with the same bytes and at the same time as a new order would.
A server must take both or neither. Taking neither would refuse every client of an earlier version, and every script that uses `curl`.

**Tests.** `a_plain_clients_request_that_a_frozen_server_had_not_read_undoes_no_later_order`. `an_attempt_without_a_sequencer_that_no_server_had_read_undoes_no_later_order` shows the rest, and is expected to fail.

**Cost.** One system call for each connection and each request, which needs `unsafe`.

## Later: such an order is refused

"Cannot be fixed" was a wrong conclusion. Taking neither attempt is a fix, and its price is one line in a script. An order without a sequencer now gets 428.

| Option | Verdict |
|---|---|
| Refuse only orders that could undo one, and take a first submission | A script would work until the day it submits a job again. |
| A flag that takes such orders as before | It keeps the wrong answer, and all the code. |
| **Refuse every order, and offer a sequencer in the refusal** | The offer is safe, because only a client that still waits can use it. |

This removed the server's own sequencers, its repetition of overtaken orders, the time for which a request was held, `TCP_INFO` with its `unsafe`, and both fallbacks for servers without sequencers.
The test that was expected to fail now passes, and also pastes the offered header into `curl`.
