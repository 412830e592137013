//! Writes `mpi.h`.

use stencil_mpi_calls::{constants, handles::KINDS};

use crate::signatures::{Call, Parameter};

pub fn header(calls: &[Call]) -> String {
    let mut lines = Vec::new();
    for kind in KINDS {
        lines.push(format!("typedef int MPI_{kind};"));
        lines.push(format!("#define MPI_{kind}_c2f(handle) ((MPI_Fint)(handle))"));
        lines.push(format!("#define MPI_{kind}_f2c(handle) ((MPI_{kind})(handle))"));
    }
    for constants::Constant { name, value, .. } in constants::all() {
        let value = if value < 0 { format!("({value})") } else { value.to_string() };
        lines.push(format!("#define MPI_{name} {value}"));
    }
    for call in calls {
        let result = if call.is_clock { "double" } else { "int" };
        // The parameters have no names, which a program's macros could replace.
        let types = call.parameters.iter().map(parameter_type).reduce(|a, b| a + ", " + &b);
        lines.push(format!("{result} {}({});", call.name, types.as_deref().unwrap_or("void")));
    }
    include_str!("mpi.h.in").replace("@DECLARATIONS@", &lines.join("\n"))
}

fn parameter_type(parameter: &Parameter) -> String {
    let base = match &*parameter.base {
        "i32" | "Flag" => "int",
        "OldAint" => "MPI_Aint",
        "OutIndex" | "OutIndexes" => "int *",
        "Ranges" => "int [][3]",
        "ErrorFunction" => "MPI_Comm_errhandler_function *",
        "Choice" => "const void *",
        "OutChoice" | "OnlyInC" => "void *",
        "Text" => "const char *",
        "OutText" => "char *",
        "UserFunction" => "MPI_User_function *",
        other => &format!("MPI_{other}"),
    };
    match parameter.wrapper.as_deref() {
        None => base.into(),
        Some("In" | "Array") => format!("const {base} *"),
        Some(_) => format!("{base} *"),
    }
}
