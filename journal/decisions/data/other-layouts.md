# Alpaca, ShareGPT, completions and token ids

**Problem.** These common layouts were refused, some with false advice: a column of token ids was told to give `--chat-template`, and `--field output` trained on answers without their questions.

**Decision.** A record's keys say what it is, so no flag is needed. `text` and `messages` come first and a text under `--field` stays a document, so every command that worked gives the same tokens.
Each layout becomes messages in `dialogue.rs`, and then passes [the same check](whole-conversations.md) as any other.

**Options.**
- TRL joins a `prompt` and a `completion` that are texts without a template. We render them, as LLaMA-Factory does, since a chat model is served with its template. A template that only prints the contents gives TRL's form.
- Whether token ids have a loss mask could be told from the first record. But a source whose first record has no prompt would then be refused, so the source is read until a mask shows. A source without one is read twice.
- Labels that are shifted already are refused, and not shifted back. They could also be those of another task.
