# Checking that a whole conversation is rendered

**Problem.** Templates [drop in silence](../../bugs/data/ou3-ou8-conversations-trained-wrongly.md) what they do not know. But they also trim, escape and drop earlier reasoning on purpose.

**Options.**

| Option | Verdict |
|---|---|
| Search the rendering for each text | Not built. It needs a list of every escaping, and a short text such as `user` is found in the template's own words. |
| Probe each template once, for roles and parts | Not built. What is dropped depends on the conversation: Mistral's drops the system message only if an answer comes last. |
| Render a copy with a numbered word at both ends of each text | Chosen. It is blind to escaping, sees cuts, and names the message. |

A conversation that passes is rendered as before, so its tokens are transformers'. One that fails is tried in at most 35 other spellings, and the first that passes is used.
Two respellings are made even if nothing is lost: `human` under a template that prints any role, and arguments as JSON text under one with a form of its own for objects.
We first missed the latter. Gemma 4's template printed the JSON whole, so no tracer was lost, and only the comparison below showed it.

**Against published templates.** We prepared ten kinds of conversation under each of the 220 templates that TRL ships, before and after.
Of plain conversations, 210 kept their tokens, 2 lost a trailing prompt, 2 were refused both times, and 6 of vision models, which had printed no question, are now refused.
Text parts gave the tokens of the plain form under all but the 8 vision templates, where 95 had before. Calls with JSON text work under 94 more.
The new refusals are of templates that print no calls, no text beside a call, no reasoning or no system message.

**Cost.** One more rendering of each conversation. These are processor seconds of the dev build with a BPE of 2,778 tokens, the best of three on a crowded machine.

| Conversations | Qwen3's template, before and after | With `generation` blocks |
|---|---|---|
| 2,000 of one short turn | 1.56, 1.67 | 1.59, 1.47 |
| 150 of four long turns | 2.78, 2.59 | 2.78, 2.72 |

The differences are within the noise of about 7%.
