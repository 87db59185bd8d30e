# E25. A browser sends its token to whoever takes the port

**Found by** the project's own notes.

**How it showed.** A pool was stopped under an open page. A listener on its port got the administrator's token with the next refresh.

**Cause.** Over plain HTTP a browser cannot tell two listeners on one port apart.

**Fix.** Over plain HTTP the page sends its token once, for a [ticket](../../../crates/pool/src/server/dashboard/tickets.rs), which is the token encrypted with a key of that server's process. It stores and sends only the ticket, which is worth nothing once the port is free.
The token stays in the page's memory, where the script of a reloaded page cannot reach it. After a restart the page sends it again, but only once the server has answered a challenge with a key that belongs to this pool and this address.

**Test.** `test_whoever_takes_the_port_of_a_server_gets_no_token_from_an_open_page` and `test_nor_from_a_page_that_is_reloaded`.

**Cost.** A page that was reloaded since its user signed in asks for the token again when its server restarts. A proxy that speaks plain HTTP to the browser must keep it on one server.

**Signing in.** `run` and `cluster up` still printed the plain address, where a page sent its token to whoever had the port by then. They now print the `https://` one, with the authority's file.
A plain page also takes a ticket for nobody when it loads, and demands that ticket's proof before it sends a token. The tests are `test_the_printed_address_opens_the_dashboard_and_no_impostors_page` and
`test_whoever_takes_the_port_of_a_server_gets_no_token_from_a_user_who_signs_in`. The cost is that [browsers warn of a local pool's certificate](../../decisions/api/tokens-only-over-tls.md) until it is trusted.

A redirect from the plain address was not built. An impostor would not send it, and it would break a proxy that speaks plain HTTP to the server.

**What remains.** Whoever opens the plain address, or gives it to `curl`, while another account has the port gets that account's answer, so no code of ours is involved.
Whoever takes the port of a tunnel gets a ticket, with which they can read until the server restarts.

**On the way.** An earlier attempt concluded that no check in the page can help, since a reload runs the listener's script with access to the tab's storage. That holds only if the storage has the token.
