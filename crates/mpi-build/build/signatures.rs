//! Reads the signatures of the calls from their Rust source.

use std::collections::BTreeMap;
use std::path::Path;

use syn::parse::ParseStream;
use syn::{
    Attribute, Field, FieldsNamed, FnArg, GenericArgument, Ident, Item, Pat, PathArguments,
    ReturnType, Type, Visibility,
};

use crate::Result;

type Tuples = BTreeMap<String, FieldsNamed>;

pub struct Call {
    /// The Rust function, such as `messages::get_count`.
    pub path: String,
    /// Such as `MPI_Get_count`.
    pub name: String,
    pub parameters: Vec<Parameter>,
    /// How many of those make each argument of the Rust function.
    pub widths: Vec<usize>,
    /// Whether it returns a time, and not an error code.
    pub is_clock: bool,
}

pub struct Parameter {
    pub name: String,
    /// `Out` in `Out<Comm>`.
    pub wrapper: Option<String>,
    /// `Comm` in `Out<Comm>`, or the whole type if it has no wrapper.
    pub base: String,
}

impl Call {
    /// Whether it uses this buffer after it has returned. Only a persistent send reads one then.
    pub fn uses_later(&self, parameter: &Parameter) -> bool {
        let has_request = self.parameters.iter().any(|it| it.base == "Request");
        let buffer = if self.name == "MPI_Send_init" { "Choice" } else { "OutChoice" };
        has_request && parameter.base == buffer
    }

    pub fn fortran_parameters(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|it| it.base != "OnlyInC")
    }
}

/// Returns a call for each public function in the folder's files, sorted by name.
pub fn read(folder: &Path) -> Result<Vec<Call>> {
    let (mut calls, tuples) = (Vec::new(), read_tuples(&folder.join("prelude.rs"))?);
    for entry in std::fs::read_dir(folder)? {
        let path = entry?.path();
        let name = path.file_name().and_then(|it| it.to_str());
        let Some(module) = name.and_then(|it| it.strip_suffix(".rs")) else { continue };
        for item in syn::parse_file(&std::fs::read_to_string(&path)?)?.items {
            if let Item::Fn(function) = item
                && matches!(function.vis, Visibility::Public(_))
            {
                let (name, output) = (function.sig.ident.to_string(), &function.sig.output);
                let arguments =
                    function.sig.inputs.iter().skip(1).map(|it| parameters(it, &tuples));
                calls.push(Call {
                    path: format!("{module}::{name}"),
                    name: format!("MPI_{}{}", name[..1].to_uppercase(), &name[1..]),
                    parameters: arguments.clone().flatten().collect(),
                    widths: arguments.map(|it| it.len()).collect(),
                    is_clock: matches!(output, ReturnType::Type(_, it) if split(it).1 == "f64"),
                });
            }
        }
    }
    calls.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(calls)
}

/// The members of each tuple type that a file names.
fn read_tuples(file: &Path) -> Result<Tuples> {
    let parse = |input: ParseStream| {
        let mut tuples = Tuples::new();
        while !input.is_empty() {
            input.call(Attribute::parse_outer)?;
            tuples.insert(input.parse::<Ident>()?.to_string(), input.parse()?);
        }
        Ok(tuples)
    };
    let items = syn::parse_file(&std::fs::read_to_string(file)?)?.items;
    let Some(Item::Macro(declared)) = items.last() else { panic!("the tuples must come last") };
    Ok(declared.mac.parse_body_with(parse)?)
}

fn parameters(argument: &FnArg, tuples: &Tuples) -> Vec<Parameter> {
    let FnArg::Typed(argument) = argument else { panic!("a call cannot be a method") };
    let member = |it: &Field| parameter(it.ident.as_ref().expect("it is named"), &it.ty);
    match (tuples.get(&split(&argument.ty).1), &*argument.pat) {
        (Some(tuple), _) => tuple.named.iter().map(member).collect(),
        (None, Pat::Ident(name)) => vec![parameter(&name.ident, &argument.ty)],
        _ => panic!("a call's parameter needs a name"),
    }
}

fn parameter(name: &Ident, whole: &Type) -> Parameter {
    let (wrapper, base) = split(whole);
    Parameter { name: name.to_string().trim_start_matches('_').into(), wrapper, base }
}

fn split(whole: &Type) -> (Option<String>, String) {
    let Type::Path(path) = whole else { panic!("a call's types must be plain names") };
    let outer = &path.path.segments[0];
    if let PathArguments::AngleBracketed(inner) = &outer.arguments
        && let GenericArgument::Type(inner) = &inner.args[0]
    {
        return (Some(outer.ident.to_string()), split(inner).1);
    }
    (None, outer.ident.to_string())
}
