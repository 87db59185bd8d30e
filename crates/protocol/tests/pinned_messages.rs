//! The messages that pass between releases must not change unnoticed, since their encoding does not describe itself.
//!
//! `messages.txt` has the definition of every type that they contain, without comments. After a change, follow
//! "Messages" in docs/internals/formats.md, and run `PIN=1 cargo test --workspace --test pinned_messages`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use quote::ToTokens;
use syn::visit_mut::VisitMut;
use syn::{Attribute, Item, Visibility};

/// Every type in these that can be encoded is a message, or a part of one.
const ROOTS: [&str; 4] = [
    "protocol/src",
    "checkpoint/src/files/messages.rs",
    "net/src/handshake.rs",
    "launcher/src/etcd/standby.rs",
];
/// Where the types are that those can name.
const SOURCES: [&str; 9] = [
    "balance/src",
    "checkpoint/src",
    "data/src/roots.rs",
    "job/src",
    "launcher/src/etcd",
    "model/src",
    "net/src",
    "numerics/src",
    "protocol/src",
];
/// It travels as TOML, and `job_keys.txt` pins its keys.
const JOB_FILE: &str = "JobSpec";

/// A type, an alias, or a hand-written encoding.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Definition {
    name: String,
    text: String,
    file: PathBuf,
    /// The names of the types in it.
    parts: Vec<String>,
}

/// Removes what has no effect on the encoding, and collects the names of types.
#[derive(Default)]
struct Strip(Vec<String>);

impl VisitMut for Strip {
    fn visit_attributes_mut(&mut self, attributes: &mut Vec<Attribute>) {
        attributes.retain(|attribute| attribute.path().is_ident("serde"));
    }

    fn visit_type_path_mut(&mut self, path: &mut syn::TypePath) {
        self.0.extend(path.path.segments.last().map(|last| last.ident.to_string()));
        syn::visit_mut::visit_type_path_mut(self, path);
    }

    fn visit_visibility_mut(&mut self, visibility: &mut Visibility) {
        *visibility = Visibility::Inherited;
    }
}

fn text(code: &impl ToTokens) -> String {
    let tight = [
        (" :", ":"),
        (":: ", "::"),
        (" ,", ","),
        (", }", " }"),
        (" < ", "<"),
        (" >", ">"),
        ("# [", "#["),
        (" (", "("),
    ];
    tight.iter().fold(code.to_token_stream().to_string(), |text, (loose, tight)| text.replace(loose, tight))
}

fn definitions_under(path: &Path, found: &mut Vec<Definition>) {
    if path.is_dir() {
        return fs::read_dir(path)
            .unwrap()
            .for_each(|entry| definitions_under(&entry.unwrap().path(), found));
    }
    if path.extension().is_none_or(|extension| extension != "rs") {
        return;
    }
    let is_encoded = |attributes: &[Attribute]| {
        attributes.iter().any(|it| it.path().is_ident("derive") && text(it).contains("erialize"))
    };
    for mut item in syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap().items {
        let name = match &item {
            Item::Struct(it) if is_encoded(&it.attrs) => text(&it.ident),
            Item::Enum(it) if is_encoded(&it.attrs) => text(&it.ident),
            Item::Type(it) if it.ident != "Result" => text(&it.ident),
            Item::Impl(it) if it.trait_.iter().any(|it| text(&it.1).contains("erialize")) => {
                text(&it.self_ty)
            }
            _ => continue,
        };
        let mut strip = Strip::default();
        strip.visit_item_mut(&mut item);
        found.push(Definition {
            name,
            parts: strip.0,
            text: text(&item),
            file: path.strip_prefix("..").unwrap().into(),
        });
    }
}

/// What `name` may mean in `file`: its definitions there, or else those in the nearest folder that has any.
fn resolve<'a>(all: &'a [Definition], name: &str, file: &Path) -> Vec<&'a Definition> {
    let nearness = |it: &Definition| it.file.iter().zip(file).take_while(|(one, other)| one == other).count();
    let namesakes = all.iter().filter(|it| it.name == name && name != JOB_FILE);
    let nearest = namesakes.clone().map(nearness).max();
    namesakes.filter(|it| Some(nearness(it)) == nearest).collect()
}

#[test]
fn the_messages_are_those_that_are_pinned_for_this_protocol() {
    let mut all = Vec::new();
    SOURCES.iter().for_each(|path| definitions_under(&Path::new("..").join(path), &mut all));
    let mut open = Vec::from_iter(all.iter().filter(|it| ROOTS.iter().any(|root| it.file.starts_with(root))));
    let mut reached = BTreeSet::new();
    while let Some(definition) = open.pop() {
        if reached.insert(definition) {
            open.extend(definition.parts.iter().flat_map(|name| resolve(&all, name, &definition.file)));
        }
    }
    let heading = format!("protocol {}", trimtab_net::PROTOCOL_VERSION);
    let mut lines = Vec::from_iter([&*heading].into_iter().chain(reached.iter().map(|it| &*it.text)));
    lines.dedup();
    if std::env::var_os("PIN").is_some() {
        fs::write("tests/messages.txt", lines.join("\n") + "\n").unwrap();
    }
    let pinned = fs::read_to_string("tests/messages.txt").unwrap();
    let (pinned, current) = (BTreeSet::from_iter(pinned.lines()), BTreeSet::from_iter(lines));
    assert!(
        pinned == current,
        "{:#?} became {:#?}; see \"Messages\" in docs/internals/formats.md",
        &pinned - &current,
        &current - &pinned
    );
}
