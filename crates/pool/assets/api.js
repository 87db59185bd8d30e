// The pool's API. The token stays in this tab, and travels only in the Authorization header.

const TOKEN_KEY = "trimtab-token";
const TIMEOUT_MS = 30_000;

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const token = {
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (value) => sessionStorage.setItem(TOKEN_KEY, value.trim()),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

/** The word for a job that is never taken as a name. */
export const byId = (id) => `id:${id}`;

/** GETs a route under /v1, leaving out query values that are null or undefined. */
export async function get(path, query = {}) {
  if (/[^ -~]/.test(token.get())) {
    throw new Refusal(401, "no token has such characters; paste it without quotes or anything else around it");
  }
  const search = new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));
  const response = await fetch(`v1/${path.map(encodeURIComponent).join("/")}?${search}`, {
    headers: { Authorization: `Bearer ${token.get()}` },
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.ok) return response.json();
  const problem = await response.json().catch(() => ({ error: response.statusText }));
  throw new Refusal(response.status, problem.error);
}
