//! Writes the Rust functions that C and Fortran call.

use crate::signatures::{Call, Parameter};

/// Defines a call's symbols. Fortran's three bindings can share one, since a handle of `mpi_f08`
/// is laid out as an integer, and an absent `ierror` is passed as a null pointer.
pub fn define(call: &Call) -> String {
    let [mut c, mut fortran, mut lengths] = [const { String::new() }; 3];
    let [mut from_c, mut from_fortran, mut from_modules] = [const { Vec::new() }; 3];
    for parameter @ Parameter { name, wrapper, base } in &call.parameters {
        let whole = wrapper.as_ref().map_or(base.clone(), |it| format!("{it}<{base}>"));
        c += &format!("{name}: <{whole} as Argument>::C, ");
        from_c.push(format!("<{whole}>::from_c({name})"));
        if base == "OnlyInC" {
            from_fortran.push(base.clone());
            from_modules.push(base.clone());
            continue;
        }
        fortran += &format!("{name}: *mut u8, ");
        let mut length = "0".to_owned();
        if base.ends_with("Text") {
            length = format!("{name}_length");
            lengths += &format!("{length}: usize, ");
        }
        let plain = format!("<{whole}>::from_fortran({name}, {length})");
        from_modules.push(match call.writes_later(parameter) {
            true => format!("Choice::described({name})"),
            false => plain.clone(),
        });
        from_fortran.push(plain);
    }
    let Call { name, path, .. } = call;
    let [run_c, run_fortran, run_modules] = [from_c, from_fortran, from_modules]
        .map(|values| group(&values, &call.widths))
        .map(|arguments| format!("super::enter({name:?}, |mpi| calls::{path}(mpi, {arguments}))"));
    let (head, lower) = ("#[unsafe(no_mangle)] unsafe extern \"C\" fn", name.to_lowercase());
    if call.is_clock {
        return format!(
            "{head} {name}() -> f64 {{ {run_c} }} {head} {lower}_() -> f64 {{ {run_c} }}\n"
        );
    }
    let subroutine = |name: &str, run: &str| {
        format!(
            "{head} {name}_({fortran} ierror: *mut i32, {lengths}) {{
                unsafe {{ {run}; <Out<i32>>::from_c(ierror).set(0) }}
            }}\n"
        )
    };
    let mut all = format!("{head} {name}({c}) -> i32 {{ unsafe {{ {run_c} }}; 0 }}\n");
    all += &subroutine(&lower, &run_fortran);
    if run_modules != run_fortran {
        all += &subroutine(&call.name_in_modules().to_lowercase(), &run_modules);
    }
    all
}

/// Joins the parameters' values into the Rust function's arguments.
fn group(mut values: &[String], widths: &[usize]) -> String {
    let argument = |&width| match values.split_off(..width).unwrap_or_default() {
        [value] => format!("{value}, "),
        several => format!("({}), ", several.join(", ")),
    };
    widths.iter().map(argument).collect()
}
