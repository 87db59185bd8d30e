// The pool's API.

import { Refusal, fetchAsUser } from "./token.js";

export { Refusal };

/** The word for a job that is never taken as a name. */
export const byId = (id) => `id:${id}`;

/** GETs a route under /v1, leaving out query values that are null or undefined. */
export async function get(path, query = {}) {
  const search = new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));
  const response = await fetchAsUser(`v1/${path.map(encodeURIComponent).join("/")}?${search}`);
  if (response.ok) return response.json();
  const problem = await response.json().catch(() => ({ error: response.statusText }));
  throw new Refusal(response.status, problem.error);
}
