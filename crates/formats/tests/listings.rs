//! Holds the listings against the source. It reads the source, and not a list of types, so that a
//! new type cannot be forgotten.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use stencil_formats::FORMAT;
use syn::visit_mut::VisitMut;
use syn::{Attribute, Field, Fields, Ident, Item, Visibility, parse_quote};

/// What these encode is read by people, or by the same build.
const PRIVATE_CRATES: [&str; 8] =
    ["checker", "cli", "dashboard", "faults", "programs", "python", "sim", "workloads"];
const TEST_MODULES: [&str; 3] = ["bench", "fuzzing", "tests"];
/// These are stored without their format's number, in records, pieces of code and files.
const UNTAGGED: [(&str, &str); 6] = [
    ("kernels", "Bundle"),
    ("kernels", "KeptFiles"),
    ("kernels", "NativeConfig"),
    ("kernels", "Signature"),
    ("model", "Statement"),
    ("protocol", "Variables"),
];
/// These types of the replicated log are messages, and are in no file.
const ONLY_SENT: [&str; 5] = ["Answer", "Report", "Request", "WitnessHello", "WitnessQuery"];
const SINCE: &str = "stencil_formats::since";

/// An item that may bear on an encoding.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Definition {
    krate: String,
    name: String,
    text: String,
    file: PathBuf,
    /// If not, it is an alias or a constant, and matters only if something that is encoded names it.
    is_encoded: bool,
}

/// Drops what has no bearing on an encoding.
struct Strip;

impl VisitMut for Strip {
    fn visit_attributes_mut(&mut self, attributes: &mut Vec<Attribute>) {
        attributes
            .retain(|each| ["serde", "cfg", "cfg_attr"].iter().any(|n| each.path().is_ident(n)));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut Visibility) {
        *visibility = Visibility::Inherited;
    }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

/// The words of a definition, but for the names of an enum's variants.
fn mentions(text: &str) -> impl Iterator<Item = &str> {
    let is_enum = text.lines().any(|line| line.starts_with("enum "));
    text.lines().flat_map(move |line| {
        let is_variant = is_enum && line.len() - line.trim_start().len() == 4;
        words(line).skip(is_variant.into())
    })
}

fn is_serde(name: &str) -> bool {
    matches!(name, "Serialize" | "Deserialize")
}

fn derives_serde(attributes: &[Attribute]) -> bool {
    let mut lists = attributes.iter().filter_map(|each| each.meta.require_list().ok());
    lists.any(|list| words(&list.tokens.to_string()).any(is_serde))
}

/// Reads `id_type! { Name(u32) }` as the structs that it makes.
fn id_types(input: syn::parse::ParseStream) -> syn::Result<Vec<Item>> {
    let mut made = Vec::new();
    while !input.is_empty() {
        input.call(Attribute::parse_outer)?;
        let (name, fields): (Ident, syn::FieldsUnnamed) = (input.parse()?, input.parse()?);
        made.push(parse_quote!(#[derive(Serialize)] struct #name #fields;));
    }
    Ok(made)
}

/// An item's name, and whether it is encoded.
fn classify(item: &Item) -> Option<(String, bool)> {
    let last = |path: &syn::Path| Some(path.segments.last()?.ident.to_string());
    match item {
        Item::Struct(it) if derives_serde(&it.attrs) => Some((it.ident.to_string(), true)),
        Item::Enum(it) if derives_serde(&it.attrs) => Some((it.ident.to_string(), true)),
        Item::Impl(it) if is_serde(&last(&it.trait_.as_ref()?.1)?) => match &*it.self_ty {
            syn::Type::Path(ty) => Some((last(&ty.path)?, true)),
            _ => None,
        },
        Item::Macro(it) if last(&it.mac.path)? == "declare_raft_types" => {
            Some(("Raft".into(), true))
        }
        Item::Type(it) => Some((it.ident.to_string(), false)),
        Item::Const(it) => Some((it.ident.to_string(), false)),
        _ => None,
    }
}

fn define(krate: &str, file: &Path, items: Vec<Item>, all: &mut Vec<Definition>) {
    for item in items {
        let mut item = match item {
            Item::Mod(module) if !TEST_MODULES.iter().any(|name| module.ident == name) => {
                define(krate, file, module.content.unwrap_or_default().1, all);
                continue;
            }
            Item::Macro(it)
                if it.mac.path.segments.last().is_some_and(|s| s.ident == "id_type") =>
            {
                define(krate, file, it.mac.parse_body_with(id_types).unwrap(), all);
                continue;
            }
            item => item,
        };
        let Some((name, is_encoded)) = classify(&item) else { continue };
        Strip.visit_item_mut(&mut item);
        let text = prettyplease::unparse(&parse_quote!(#item));
        all.push(Definition { krate: krate.into(), name, text, file: file.into(), is_encoded });
    }
}

fn stem(path: &Path) -> &str {
    path.file_stem().unwrap().to_str().unwrap()
}

fn children(folder: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path())
}

fn scan(krate: &str, folder: &Path, all: &mut Vec<Definition>) {
    for path in children(folder).filter(|path| !TEST_MODULES.contains(&stem(path))) {
        if path.extension().is_some_and(|extension| extension == "rs") {
            let source = syn::parse_file(&fs::read_to_string(&path).unwrap()).unwrap();
            define(krate, &path, source.items, all);
        } else {
            scan(krate, &path, all);
        }
    }
}

/// The roots, and all that they name. A name that its own file does not define stands for every
/// definition of it, since listing too much is safe.
fn listing(all: &[Definition], is_root: impl Fn(&Definition) -> bool) -> String {
    let mut next: Vec<_> = all.iter().filter(|each| each.is_encoded && is_root(each)).collect();
    assert!(!next.is_empty(), "the roots of a listing have been renamed");
    let mut found = BTreeSet::new();
    while let Some(definition) = next.pop() {
        if found.insert(definition) {
            for word in mentions(&definition.text) {
                // The replicated log knows nothing of the protocol, nor the controller of the hosts'
                // messages, though they share several names.
                let is_known = |each: &&Definition| {
                    let pair = (&*definition.krate, &*each.krate);
                    !matches!(
                        pair,
                        ("consensus", "protocol") | ("consensus" | "controller", "kernels")
                    )
                };
                let named = all.iter().filter(|each| each.name == word).filter(is_known);
                let is_local = named.clone().any(|each| each.file == definition.file);
                next.extend(named.filter(|each| !is_local || each.file == definition.file));
            }
        }
    }
    found.iter().map(|each| format!("\n// {}\n{}", each.krate, each.text)).collect()
}

fn here() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR"))
}

#[test]
fn the_listings_are_those_of_the_source() {
    let here = here();
    let mut all = Vec::new();
    for krate in children(&here.join("..")).filter(|path| !PRIVATE_CRATES.contains(&stem(path))) {
        scan(stem(&krate), &krate.join("src"), &mut all);
    }
    // Its own types are sent and stored too, and it promises nothing of their encoding.
    let lock = fs::read_to_string(here.join("../../Cargo.lock")).unwrap();
    let raft = lock.lines().skip_while(|line| *line != r#"name = "openraft""#).nth(1).unwrap();
    let raft = format!("// openraft {raft}\n");
    let is = |it: &Definition, krate: &str, name: &str| it.krate == krate && it.name == name;
    let is_untagged = |it: &Definition| {
        it.krate == "consensus" || UNTAGGED.iter().any(|(krate, name)| is(it, krate, name))
    };
    let is_logged = |it: &Definition| {
        is_untagged(it) || is(it, "controller", "Command") || is(it, "controller", "State")
    };
    let mut storable = all.clone();
    storable.retain(|it| !ONLY_SENT.iter().any(|name| is(it, "consensus", name)));
    let untagged = listing(&storable, is_untagged);
    let marked = untagged.split("\n\n").find(|it| it.contains(SINCE)).unwrap_or_default();
    assert!(marked.is_empty(), "this is stored with no format, so it can gain no field:\n{marked}");
    let listings = [
        ("wire", raft.clone() + &listing(&all, |_| true)),
        ("log", raft + &listing(&storable, is_logged)),
    ];
    for (name, listing) in listings {
        let path = here.join(format!("listings/{name}.txt"));
        let listing = format!("// Written by `make formats`.\n{listing}");
        if fs::read_to_string(&path).unwrap() != listing {
            let is_asked = std::env::var_os("STENCIL_WRITE_FORMATS").is_some();
            assert!(is_asked, "the {name} format has changed; run `make formats`, and commit that");
            fs::write(path, listing).unwrap();
        }
    }
}

#[test]
fn a_listing_changes_with_a_nested_type_and_not_with_a_comment() {
    let list = |source: &str| {
        let mut all = Vec::new();
        define("a", Path::new("a.rs"), syn::parse_file(source).unwrap().items, &mut all);
        listing(&all, |each| each.name == "Outer")
    };
    let source = "#[derive(Serialize)] struct Outer(Ids); type Ids = Vec<Id>; id_type! { Id(u32) }";
    assert_ne!(list(source), list(&source.replace("u32", "u64")));
    assert_eq!(list(source), list(&format!("/// Words.\n{source} id_type! {{ Other(u8) }}")));
}

/// The format that added a field, if it is marked.
fn first_format(field: &Field) -> Option<u32> {
    let lists = field.attrs.iter().filter_map(|each| each.meta.require_list().ok());
    let text: String = lists.map(|list| list.tokens.to_string()).collect();
    words(text.split_once(SINCE)?.1).next()?.parse().ok()
}

/// Drops the fields that came after this format.
struct AsOf(u32);

impl VisitMut for AsOf {
    fn visit_fields_mut(&mut self, fields: &mut Fields) {
        let list = match fields {
            Fields::Named(it) => &mut it.named,
            Fields::Unnamed(it) => &mut it.unnamed,
            Fields::Unit => return,
        };
        let is_there = |field: &Field| first_format(field).is_none_or(|first| first <= self.0);
        *list = std::mem::take(list).into_iter().filter(is_there).collect();
        if list.is_empty() {
            *fields = Fields::Unit;
        }
    }
}

/// The definitions in the listing `old` of this format whose values `new` would misread.
fn misread(old: &str, format: u32, new: &str) -> Vec<String> {
    let definitions = |listing: &str| -> Vec<_> {
        let definition = |text: &str| {
            let (krate, source) = text.split_once('\n')?;
            let mut item: Item = syn::parse_str(source).ok()?;
            AsOf(format).visit_item_mut(&mut item);
            let text = prettyplease::unparse(&parse_quote!(#item));
            // Its crate, and its kind and name.
            let heading = text.lines().find(|line| !line.starts_with('#'))?;
            let heading = words(heading).take(2).fold(krate.to_owned(), |all, it| all + " " + it);
            Some((heading, text.replace(",", "").split_whitespace().collect::<Vec<_>>().join(" ")))
        };
        listing.split("\n\n").skip(1).map(|text| definition(text).expect(text)).collect()
    };
    let extends = |new: &str, old: &str| {
        let variants = old.strip_suffix('}').filter(|_| words(old).any(|word| word == "enum"));
        // A last variant that had no fields must not gain any.
        let added = variants.and_then(|variants| new.strip_prefix(variants));
        new == old || added.is_some_and(|added| !added.starts_with('{'))
    };
    let new = definitions(new);
    // A type that is stored no longer shows in the one that held it.
    let is_misread = |(heading, old): &(String, String)| {
        let mut namesakes = new.iter().filter(|it| it.0 == *heading).peekable();
        namesakes.peek().is_some() && !namesakes.any(|it| extends(&it.1, old))
    };
    definitions(old).into_iter().filter(is_misread).map(|(_, text)| text).collect()
}

#[test]
fn every_released_format_is_still_read() {
    let released = |format| fs::read_to_string(here().join(format!("listings/log-{format}.txt")));
    let new = fs::read_to_string(here().join("listings/log.txt")).unwrap();
    for format in 1..FORMAT {
        let old = released(format).unwrap();
        assert_eq!(old.lines().nth(1), new.lines().nth(1), "openraft's types may have changed");
        let changed = misread(&old, format, &new).join("\n");
        assert!(changed.is_empty(), "see this crate's rules; format {format} had:\n{changed}");
    }
    let is_kept = released(FORMAT).ok().is_none_or(|old| old == new);
    assert!(is_kept, "format {FORMAT} is released, so raise FORMAT to change what is stored");
}

#[test]
fn only_later_variants_and_marked_fields_may_be_added() {
    let is_read = |old: &str, new: &str| {
        let list = |source: &str| format!("\n\n// a\n{}", source.replace("NEW", MARK));
        misread(&list(old), 1, &list(new)).is_empty()
    };
    const MARK: &str =
        r#"#[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]"#;
    for new in ["enum E { A(u8), B, C }", "enum E { A(NEW u8, u8), B { NEW b: u8 } }"] {
        assert!(is_read("enum E { A(u8), B }", new), "{new}");
    }
    for new in ["C, A(u8), B", "A(u8)", "A(u16), B", "A(u8), B { b: u8 }", "A(u8), B(u8)"] {
        assert!(!is_read("enum E { A(u8), B }", &format!("enum E {{ {new} }}")), "{new}");
    }
    assert!(is_read("struct S { a: u8 }", "struct S { NEW b: u8, a: u8 }"));
    for new in ["struct S { a: u8, b: u8 }", "struct S { NEW a: u8 }", "struct S { a: i8 }"] {
        assert!(!is_read("struct S { a: u8 }", new), "{new}");
    }
}
