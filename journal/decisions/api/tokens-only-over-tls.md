# Tokens only over TLS

**The problem.** After [C2](../../bugs/api/c2-token-to-a-squatter.md), only commands with `--dir` were safe from another account that takes a server's port. With `TRIMTAB_URL` set to the URL in `cluster.json`,
the token still went out in the first request. A standby without a certificate likewise forwarded tokens to whoever had its last leader's address ([N1199](../../bugs/scheduling/n1199-forwarding-to-another-pool.md)).

| Option | Verdict |
|---|---|
| The server refuses plain HTTP | The token has been sent by then, and an impostor does not refuse. Every browser would show a warning for a local dashboard. |
| `https://` in `cluster.json` | Every script that reads `url` and `token` would also need the authority's file, which other accounts cannot read. |
| The authority's hash in each token, as in k3s | Tokens that exist stay exposed, and all break when a moved cluster gets a new certificate. |
| The server proves that it knows the token, and plain HTTP follows | An impostor passes the challenge on to another server of the pool. |
| **The leader signs its authority with the token's hash, and TLS follows** | Chosen, and the only one built. It is kubeadm's discovery. Passing the answer on gains nothing without the key. |

A server without a certificate derives one from the pool's secret. Otherwise an impostor could claim to be such a server.

**Cost.** One more request and a TLS handshake for each command with a plain URL, which was not timed. That request counts toward the strangers' share of the server's time.

**What remains.** [Opening the plain URL](../../bugs/api/e25-a-browser-sends-its-token.md) in a browser. For `curl`, the first two options [were built later](../../bugs/api/a-token-in-plain-http.md).

**Test.** `whoever_takes_the_port_of_a_server_is_sent_no_token`, and `a_request_that_is_held_up_between_a_standby_and_the_leader_shows_no_token_and_undoes_no_later_one`.
