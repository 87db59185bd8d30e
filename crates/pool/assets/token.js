// Sends requests in the user's name. The token stays in this tab, and travels only in the Authorization header.
//
// Over plain HTTP, another account may take the port of a server that has stopped. So the token is kept only in memory,
// and the tab stores and sends a ticket, which ends with the server's process.

const STORED = "trimtab-token";
const TIMEOUT_MS = 30_000;

/** { token, ticket?, proof_key? }, unless the page was reloaded after the user had signed in. */
let user = null;

/** A ticket that stands for nobody. With it, the server that sent this page can prove that it still has its port. */
const visitor = { token: "visitor" };
const isPlain = location.protocol === "http:";
const arrival = isPlain && fetchTicket(visitor).catch(() => {});

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const token = {
  isSet: () => Boolean(user ?? sessionStorage.getItem(STORED)),
  set(value) {
    token.forget();
    user = { token: value.trim() };
  },
  forget() {
    user = null;
    sessionStorage.removeItem(STORED);
  },
};

/** GETs a URL, with a new ticket if the server has restarted. */
export async function fetchAsUser(url) {
  const asking = user;
  if (asking && !sessionStorage.getItem(STORED)) await signIn(asking);
  const response = await fetchWith(sessionStorage.getItem(STORED), url);
  if (response.status !== 401 || !asking?.ticket || !crypto.subtle) return response;
  if (!(await isSameServer(asking))) {
    throw new Refusal(503, "another program or pool has taken this server's address");
  }
  await fetchTicket(asking);
  return fetchWith(asking.ticket, url);
}

function fetchWith(bearer, url) {
  return fetch(url, { headers: { Authorization: `Bearer ${bearer}` }, signal: AbortSignal.timeout(TIMEOUT_MS) });
}

async function signIn(asking) {
  if (/[^ -~]/.test(asking.token)) {
    throw new Refusal(401, "no token has such characters; paste it without quotes or anything else around it");
  }
  if (!isPlain) return sessionStorage.setItem(STORED, asking.token);
  try {
    await arrival;
    if (crypto.subtle && !(await isSameServer(visitor))) throw new Error("another program has the port");
    await fetchTicket(asking);
  } catch {
    // A page that kept trying would give the token to whoever comes next.
    throw new Refusal(401, "the server has not taken the token; check that it runs, and sign in again");
  }
}

async function fetchTicket(asking) {
  const response = await fetchWith(asking.token, "ticket");
  if (!response.ok) throw new Refusal(response.status, response.statusText);
  Object.assign(asking, await response.json());
  if (asking === user) sessionStorage.setItem(STORED, asking.ticket);
}

async function isSameServer({ ticket, proof_key }) {
  const challenge = crypto.randomUUID();
  const proof = await (await fetchWith(ticket, `ticket/proof?challenge=${challenge}`)).arrayBuffer();
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", Uint8Array.from(proof_key), hmac, false, ["verify"]);
  return crypto.subtle.verify(hmac, key, proof, new TextEncoder().encode(challenge));
}
