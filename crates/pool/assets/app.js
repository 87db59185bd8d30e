// Picks the page that the address names, and keeps it fresh while the tab is visible.
//
// A page is a function of (main, wake) that returns { title, refresh, close? }. `refresh` resolves to true to be
// called again at once, and `wake` asks for a refresh now.

import { comparePage } from "./compare.js";
import { element, notice } from "./dom.js";
import * as format from "./format.js";
import { jobPage } from "./job.js";
import { hostsPage, queuePage } from "./pool.js";
import { sweepPage } from "./sweep.js";
import { Refusal, token } from "./token.js";

const REFRESH_MS = 1500;
/** Figures are no longer shown as current once their refresh has taken this long. */
const OVERDUE_MS = 4000;

const main = document.querySelector("main");
const connection = document.querySelector("#connection");
const signOut = document.querySelector("#sign-out");
let current = null;
let wake = () => {};

function open(problem) {
  // A link may carry a token after the #, which browsers never send. It is taken out of the history at once.
  const [address, given] = location.hash.slice(1).split(/&?token=/);
  if (given) {
    token.set(given);
    history.replaceState(null, "", `#${address || "/"}`);
  }
  const [, section, job, sweep] = address.split("/");
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = (link.hash === "#/hosts") === (section === "hosts") ? "page" : null;
  }
  close();
  signOut.hidden = !token.isSet();
  if (!token.isSet()) return main.append(signInForm(problem));
  if (section === "jobs" && job) current = jobPage(main, () => wake(), decode(job));
  else if (section === "compare" && job) current = comparePage(main, () => wake(), job.split(",").map(decode));
  else if (section === "sweeps" && sweep) current = sweepPage(main, () => wake(), decode(job), decode(sweep));
  else current = section === "hosts" ? hostsPage(main) : queuePage(main, () => wake());
  keepFresh(current);
}

function close() {
  current?.close?.();
  current = null;
  wake();
  main.replaceChildren();
  main.classList.remove("stale");
  connection.textContent = "";
  document.title = "trimtab";
}

/** An address that was typed by hand may have a bare `%`. */
function decode(word) {
  try {
    return decodeURIComponent(word);
  } catch {
    return word;
  }
}

async function keepFresh(page) {
  while (page === current) {
    const woken = new Promise((resolve) => (wake = resolve));
    const hasMore = !document.hidden && (await refresh(page));
    if (!hasMore) await Promise.race([woken, new Promise((resolve) => setTimeout(resolve, REFRESH_MS))]);
  }
}

async function refresh(page) {
  const askedAt = Date.now() / 1000;
  const overdue = setTimeout(() => page === current && markStale("waiting for the server"), OVERDUE_MS);
  try {
    const hasMore = await page.refresh();
    if (page !== current) return false;
    document.title = `${page.title} · trimtab`;
    page.refreshedAt = askedAt;
    main.classList.remove("stale");
    Object.assign(connection, { className: "good", textContent: "● live" });
    return hasMore;
  } catch (error) {
    if (page === current) explain(error);
    return false;
  } finally {
    clearTimeout(overdue);
  }
}

function markStale(why) {
  const age = current.refreshedAt ? `; the figures are from ${format.clock(current.refreshedAt)}` : "";
  main.classList.toggle("stale", Boolean(age));
  Object.assign(connection, { className: "warn", textContent: `● ${why}${age}` });
}

function explain(error) {
  const status = error instanceof Refusal ? error.status : null;
  if (status === 401) {
    token.forget();
    open(error.message);
  } else if (status >= 400 && status < 500 && status !== 429) {
    close();
    main.append(notice("bad", error.message));
  } else {
    if (!status) console.warn(error);
    const why = status ? error.message : "the server does not answer";
    markStale(`retrying: ${why}`);
  }
}

function signInForm(problem) {
  const field = element("input", {
    type: "password",
    autocomplete: "current-password",
    required: true,
    autofocus: true,
    ariaLabel: "Token",
  });
  const onsubmit = (event) => {
    event.preventDefault();
    token.set(field.value);
    open();
  };
  return element(
    "form.card.sign-in",
    { onsubmit },
    element("h1", "Sign in"),
    element("input", { hidden: true, autocomplete: "username", value: "trimtab" }),
    element(
      "div.muted",
      "Paste your token. A local cluster has one in ",
      element("code", "DIR/cluster.json"),
      ".",
    ),
    problem ? notice("bad", problem) : null,
    field,
    element("button", "Sign in"),
  );
}

signOut.onclick = () => {
  token.forget();
  open();
};
addEventListener("hashchange", () => open());
document.addEventListener("visibilitychange", () => {
  // A hidden tab is not refreshed.
  if (!document.hidden && Date.now() - 1000 * current?.refreshedAt > OVERDUE_MS) markStale("waiting for the server");
  wake();
});
matchMedia("(prefers-color-scheme: dark)").onchange = () => open();
open();
