# Plotting 100,000 steps of 512 experts

**Problem.** A record of a two-layer, 512-expert job holds over 2,000 numbers, so 100,000 steps are several hundred
megabytes. A browser cannot fetch that, and a plot has about 400 pixels to show it in.

| Option | First view of a real 100,000-step job | Verdict |
|---|---|---|
| Send the records, and let the page reduce them | not built: the size decides | |
| Read every 250th step | not built | It hides the one bad step that the page is opened for |
| Fold all steps into 400 points when asked | 11 s, drawn as it goes (13 s for 58,000 steps on a busier machine) | Kept for old history |
| The same, with running jobs folded as they train | 0.06 s for the request, 0.3–0.5 s for the page in Chromium | **Chosen** |
| Save summaries with the steps | not built | Another kind of file to copy, repair and verify, for a picture |

I guessed that a cold read was slow because every page of records asks the hosts where the files are. `perf` said that over
half of it is parsing JSON integers: 80 µs of processor time a step in all. Parsing on several threads would take them from the
server's heartbeats, so instead a server extends each running job's summary from the records that it still has in memory.
It never reads old history unasked: after a change of leader, that would be every running job's whole past at once.

**What is still slow.** The first view after a change of leader or after eviction from the cache, and a zoom, cost about
a second for each 9,000 steps in the range. The page fills from the left meanwhile.

**Smaller choices.**

- uPlot (51 kB, MIT) is vendored, and the pages are plain modules, so the build needs no JavaScript tools. It has no heat
  map; ours is one pixel a cell, scaled into uPlot's axes, so cursor and zoom are shared with the other plots.
- More than 256 experts are grouped by their most extreme, not their mean, which would paint a hot and a cold expert as two even ones.
- Recoveries are found in the saved records (the hosts changed, or saving paused), so they outlive the leader that saw them.
  Only their causes do not.
- TensorBoard files are written by a client from saved records, not by the hosts. They cannot show an unsaved or repeated step.

## The time left, and what changes cost

A model that used the dashboard as an operator would could not tell when a job ends, what a lost host had cost, or that a spot host had left after a notice.

- **The time left** comes from the usual step that the leader already keeps for deadlines, and hands to the next leader. Every status then has it without reading a record. In a first step it is extrapolated from the share done, which is low while a pipeline fills.
- **A change's cost** is its gap less one step, worked out when the timeline is drawn. Storing it would have changed the format of every sealed summary.
- **The steps computed again** need the step at which the fault struck. Our first version asked for that after the generation's hosts had been dismissed, and so never had it. The browser test found that.
- **A notice as the cause** comes from the list of departures, matched by host and time. A recovery for each planned change would have counted it among the faults, in `status` and in the audit.
  The next leader at first inherited the whole list. The simulator refused that, since nothing durable may name a spot host that has gone, so it now gets only the stable hosts'.

The queue still lets a user tick another's job, since a page does not know who is signed in. The comparison leaves it out, and says why.
