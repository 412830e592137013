//! Writes the Rust functions that C and Fortran call.

use crate::signatures::{Call, Parameter};

/// Defines a call's two symbols. Fortran's three bindings share one, since a handle of `mpi_f08`
/// is laid out as an integer, and an absent `ierror` is passed as a null pointer.
pub fn define(call: &Call) -> String {
    let [mut c, mut fortran, mut lengths] = [const { String::new() }; 3];
    let (mut from_c, mut from_fortran) = (Vec::new(), Vec::new());
    for parameter @ Parameter { name, wrapper, base } in &call.parameters {
        let whole = wrapper.as_ref().map_or(base.clone(), |it| format!("{it}<{base}>"));
        c += &format!("{name}: <{whole} as Argument>::C, ");
        from_c.push(format!("<{whole}>::from_c({name})"));
        if base == "OnlyInC" {
            from_fortran.push(base.clone());
            continue;
        }
        fortran += &format!("{name}: *mut u8, ");
        let mut length = "0".to_owned();
        if base.ends_with("Text") {
            length = format!("{name}_length");
            lengths += &format!("{length}: usize, ");
        }
        let later = if call.uses_later(parameter) { ".used_later()" } else { "" };
        from_fortran.push(format!("<{whole}>::from_fortran({name}, {length}){later}"));
    }
    let Call { name, path, .. } = call;
    // This is the communicator whose handler hears of an error.
    let comm = call.parameters.iter().position(|it| it.base == "Comm" && it.wrapper.is_none());
    let [run_c, run_fortran] = [from_c, from_fortran].map(|values| {
        let (comm, arguments) =
            (comm.map_or("WORLD", |it| &values[it]), group(&values, &call.widths));
        format!("super::enter({name:?}, {comm}, |mpi| calls::{path}(mpi, {arguments}))")
    });
    let (head, lower) = ("#[unsafe(no_mangle)] unsafe extern \"C\" fn", name.to_lowercase());
    if call.is_clock {
        return format!(
            "{head} {name}() -> f64 {{ {run_c} }} {head} {lower}_() -> f64 {{ {run_c} }}\n"
        );
    }
    format!(
        "{head} {name}({c}) -> i32 {{ unsafe {{ {run_c} }}; 0 }}
        {head} {lower}_({fortran} ierror: *mut i32, {lengths}) {{
            unsafe {{ {run_fortran}; <Out<i32>>::from_c(ierror).set(0) }}
        }}\n"
    )
}

/// Joins the parameters' values into the Rust function's arguments.
fn group(mut values: &[String], widths: &[usize]) -> String {
    let argument = |&width| match values.split_off(..width).unwrap_or_default() {
        [value] => format!("{value}, "),
        several => format!("({}), ", several.join(", ")),
    };
    widths.iter().map(argument).collect()
}
