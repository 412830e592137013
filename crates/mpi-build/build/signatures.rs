//! Reads the signatures of the calls from their Rust source.

use std::collections::BTreeMap;
use std::path::Path;

use syn::{FnArg, GenericArgument, Item, Pat, PathArguments, ReturnType, Type, Visibility};

use crate::Result;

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
    /// Whether it writes to this buffer after it has returned.
    pub fn writes_later(&self, parameter: &Parameter) -> bool {
        parameter.base == "OutChoice" && self.parameters.iter().any(|it| it.base == "Request")
    }

    pub fn fortran_parameters(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|it| it.base != "OnlyInC")
    }
}

/// Returns a call for each public function in the folder's files, sorted by name.
pub fn read(folder: &Path) -> Result<Vec<Call>> {
    let (mut calls, tuples) = (Vec::new(), read_tuples(&folder.join("mod.rs"))?);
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
fn read_tuples(file: &Path) -> Result<BTreeMap<String, Vec<Type>>> {
    let mut tuples = BTreeMap::new();
    for item in syn::parse_file(&std::fs::read_to_string(file)?)?.items {
        if let Item::Type(alias) = item
            && let Type::Tuple(tuple) = *alias.ty
        {
            tuples.insert(alias.ident.to_string(), Vec::from_iter(tuple.elems));
        }
    }
    Ok(tuples)
}

fn parameters(argument: &FnArg, tuples: &BTreeMap<String, Vec<Type>>) -> Vec<Parameter> {
    let FnArg::Typed(argument) = argument else { panic!("a call cannot be a method") };
    match &*argument.pat {
        Pat::Tuple(names) => {
            names.elems.iter().zip(&tuples[&split(&argument.ty).1]).map(parameter).collect()
        }
        name => vec![parameter((name, &argument.ty))],
    }
}

fn parameter((name, whole): (&Pat, &Type)) -> Parameter {
    let Pat::Ident(pattern) = name else { panic!("a call's parameter needs a name") };
    let (wrapper, base) = split(whole);
    Parameter { name: pattern.ident.to_string().trim_start_matches('_').into(), wrapper, base }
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
