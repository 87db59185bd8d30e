//! Jinja as transformers runs it, with Python's values.
//!
//! Invariant: a template gives exactly the text that it gives in Python, or an error. So nothing here has a fallback:
//! each filter, method and operator lists the types and arguments that it knows, and refuses all others.
//! `python/tests/test_templates.py` compares random templates with transformers.

mod filters;
mod json;
mod lexer;
mod methods;
mod operators;
mod parser;
mod render;
mod text;
mod value;

pub(super) use json::{parse as parse_json, parse_text as parse_json_text, to_json};
pub(super) use parser::Template;
pub(super) use render::Rendered;
pub(super) use value::Value;

#[derive(Debug, thiserror::Error)]
#[error("{problem}{}", line.map(|line| format!(", in its line {line}")).unwrap_or_default())]
pub(super) struct Error {
    problem: String,
    line: Option<usize>,
}

type Result<T> = std::result::Result<T, Error>;

impl Error {
    fn new(problem: impl Into<String>) -> Self {
        Self { problem: problem.into(), line: None }
    }

    /// For what is an error in Python too, or has a result there that is not computed here.
    fn unsupported(what: impl std::fmt::Display) -> Self {
        Self::new(format!("{what} is not supported"))
    }

    fn in_line(self, line: usize) -> Self {
        Self { line: self.line.or(Some(line)), ..self }
    }
}
