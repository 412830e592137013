//! Writes `mpif.h`, and the sources of the modules `mpi` and `mpi_f08`.

use stencil_mpi_calls::{constants, handles::KINDS};

use crate::signatures::{Call, Parameter};

const USER_FUNCTION: &str = "abstract interface
subroutine MPI_User_function(invec, inoutvec, len, datatype)
use, intrinsic :: iso_c_binding, only: c_ptr
import
type(c_ptr), value :: invec, inoutvec
integer :: len
type(MPI_Datatype) :: datatype
end subroutine
subroutine MPI_Comm_errhandler_function(comm, error_code)
import
type(MPI_Comm) :: comm
integer :: error_code
end subroutine
end interface";

/// How a binding declares handles and statuses.
#[derive(Clone, Copy, PartialEq)]
pub enum Handles {
    Integers,
    Types,
}

/// Its statements lie in columns 7 to 72, so that it suits both fixed and free form.
pub fn header(calls: &[Call]) -> String {
    let clocks = calls.iter().filter(|it| it.is_clock);
    let mut lines = declare_constants(Handles::Integers);
    lines.extend(clocks.map(|it| format!("real(8), external :: {}", it.name)));
    assert!(lines.iter().all(|it| it.len() <= 66));
    lines.iter().map(|it| format!("      {it}\n")).collect()
}

pub fn module(calls: &[Call], handles: Handles) -> String {
    let name = if handles == Handles::Types { "mpi_f08" } else { "mpi" };
    let (mut lines, mut procedures) = (vec![format!("module {name}\nimplicit none")], Vec::new());
    if handles == Handles::Types {
        let define =
            |name, fields| format!("type, bind(C) :: MPI_{name}\ninteger :: {fields}\nend type");
        lines.push(define("Status", "MPI_SOURCE, MPI_TAG, MPI_ERROR, stencil_bytes(2)"));
        for kind in KINDS {
            lines.push(define(kind, "MPI_VAL"));
            for (word, sign) in [("same", "=="), ("other", "/=")] {
                let name = format!("stencil_{word}_{kind}");
                lines.push(format!(
                    "interface operator({sign})\nmodule procedure {name}\nend interface"
                ));
                procedures.push(format!(
                    "elemental logical function {name}(a, b)\ntype(MPI_{kind}), intent(in) :: a, b\n\
                     {name} = a%MPI_VAL {sign} b%MPI_VAL\nend function"
                ));
            }
        }
        lines.push(USER_FUNCTION.into());
    }
    lines.extend(declare_constants(handles));
    lines.extend(
        calls.iter().map(|it| format!("interface\n{}\nend interface", interface(it, handles))),
    );
    format!("{}\ncontains\n{}\nend module\n", lines.join("\n"), procedures.join("\n"))
}

fn declare_constants(handles: Handles) -> Vec<String> {
    let integer = |name: &str, value: i32| format!("integer, parameter :: MPI_{name} = {value}");
    let mut lines =
        vec![integer("ADDRESS_KIND", 8), integer("OFFSET_KIND", 8), integer("INTEGER_KIND", 4)];
    lines.extend([integer("SOURCE", 1), integer("TAG", 2), integer("ERROR", 3)]);
    lines.push(integer("COUNT_KIND", 8));
    let unusable = constants::UNUSABLE.split(' ').zip(-32000..);
    lines.extend(unusable.map(|(name, value)| integer(name, value)));
    for name in ["SUBARRAYS_SUPPORTED", "ASYNC_PROTECTS_NONBLOCKING"] {
        lines.push(format!("logical, parameter :: MPI_{name} = .false."));
    }
    for constants::Constant { name, kind, value } in constants::all() {
        lines.push(match handles == Handles::Types && kind != "i32" {
            true => format!("type(MPI_{kind}), parameter :: MPI_{name} = MPI_{kind}({value})"),
            false => integer(name, value),
        });
    }
    let (status, one, many) = match handles {
        Handles::Integers => ("integer", "(MPI_STATUS_SIZE)", "(MPI_STATUS_SIZE, 1)"),
        Handles::Types => ("type(MPI_Status)", "", "(1)"),
    };
    for (kind, name, shape) in [
        ("integer", "BOTTOM", ""),
        ("integer", "IN_PLACE", ""),
        ("integer", "UNWEIGHTED", "(1)"),
        (status, "STATUS_IGNORE", one),
        (status, "STATUSES_IGNORE", many),
        ("integer", "WEIGHTS_EMPTY", "(1)"),
        ("integer", "STENCIL_PADDING", "(2)"),
    ] {
        lines.push(format!("{kind} :: MPI_{name}{shape}"));
        lines.push(format!("common /stencil_mpi_markers/ MPI_{name}"));
    }
    lines
}

fn interface(call: &Call, handles: Handles) -> String {
    if call.is_clock {
        return format!("real(8) function {}()\nend function", call.name);
    }
    let names = String::from_iter(call.fortran_parameters().map(|it| format!("{}, &\n", it.name)));
    let declarations =
        String::from_iter(call.fortran_parameters().map(|it| declare(it, handles) + "\n"));
    let optional = if handles == Handles::Types { ", optional" } else { "" };
    format!(
        "subroutine {}({names}ierror)\nimport\n{declarations}integer{optional} :: ierror\nend subroutine",
        call.name
    )
}

fn declare(Parameter { name, wrapper, base }: &Parameter, handles: Handles) -> String {
    let kind = match &**base {
        "Choice" | "OutChoice" => {
            return format!(
                "!GCC$ ATTRIBUTES NO_ARG_CHECK :: {name}\ntype(*), target :: {name}(*)"
            );
        }
        "Status" if handles == Handles::Integers => return format!("integer :: {name}(*)"),
        "OutIndexes" => return format!("integer :: {name}(*)"),
        "Ranges" => return format!("integer :: {name}(3, *)"),
        "i32" | "OldAint" | "OutIndex" => "integer",
        "Flag" => "logical",
        "Aint" | "Offset" => "integer(8)",
        "Text" | "OutText" => "character(*)",
        "UserFunction" | "ErrorFunction" => "external",
        _ if handles == Handles::Integers => "integer",
        handle => &format!("type(MPI_{handle})"),
    };
    let shape = if wrapper.as_ref().is_some_and(|it| it.ends_with("Array")) { "(*)" } else { "" };
    format!("{kind} :: {name}{shape}")
}
