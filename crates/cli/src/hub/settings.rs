//! The variables with which transformers finds the hub, a token and its own cache. They mean the same here.

use std::path::PathBuf;
use std::{env, fs};

use trimtab_launcher::failure::{Failure, Outcome};

/// Names the folder that holds the fetched models.
pub const CACHE_VARIABLE: &str = "TRIMTAB_MODEL_CACHE";

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}

fn is_on(name: &str) -> bool {
    variable(name).is_some_and(|it| ["1", "on", "true", "yes"].contains(&&*it.to_lowercase()))
}

/// transformers expands a `~` that no shell has.
fn path_in(name: &str) -> Option<PathBuf> {
    let path = PathBuf::from(variable(name)?);
    Some(
        path.strip_prefix("~").ok().zip(env::home_dir()).map_or(path.clone(), |(rest, home)| home.join(rest)),
    )
}

fn users_cache() -> Option<PathBuf> {
    variable("XDG_CACHE_HOME").or(variable("HOME").map(|home| home + "/.cache")).map(PathBuf::from)
}

fn hugging_face_home() -> Option<PathBuf> {
    path_in("HF_HOME").or_else(|| Some(users_cache()?.join("huggingface")))
}

pub fn cache() -> Outcome<PathBuf> {
    let folder =
        variable(CACHE_VARIABLE).map(PathBuf::from).or_else(|| Some(users_cache()?.join("trimtab/models")));
    Ok(std::path::absolute(
        folder.ok_or_else(|| Failure::bad_input(format!("set {CACHE_VARIABLE} to a folder")))?,
    )?)
}

pub fn cache_of_transformers() -> Option<PathBuf> {
    let named = ["HF_HUB_CACHE", "HUGGINGFACE_HUB_CACHE"].into_iter().find_map(path_in);
    named.or_else(|| Some(hugging_face_home()?.join("hub")))
}

pub fn is_offline() -> bool {
    is_on("HF_HUB_OFFLINE")
}

pub fn url_of(address: &str) -> String {
    let endpoint = variable("HF_ENDPOINT").unwrap_or("https://huggingface.co".into());
    format!("{}/{address}", endpoint.trim_end_matches('/'))
}

/// The token in a variable, or else the one that a login has stored.
pub fn token() -> Option<String> {
    let trimmed = |text: String| Some(text.trim().to_owned()).filter(|token| !token.is_empty());
    let stored = || {
        let path = path_in("HF_TOKEN_PATH").or_else(|| Some(hugging_face_home()?.join("token")));
        trimmed(fs::read_to_string(path.filter(|_| !is_on("HF_HUB_DISABLE_IMPLICIT_TOKEN"))?).ok()?)
    };
    ["HF_TOKEN", "HUGGING_FACE_HUB_TOKEN"].into_iter().filter_map(variable).find_map(trimmed).or_else(stored)
}
