//! MPI's named constants, without their prefix `MPI_`.

use crate::elements::{ELEMENTS, OPERATORS};
use crate::handles::{Comm, Datatype, Errhandler, File, Group, Info, Op, Request};

macro_rules! constants {
    ($($name:ident: $type:ident = $value:expr;)*) => {
        $(pub(crate) const $name: $type = $value;)*

        fn listed() -> Vec<Constant> {
            vec![$(Constant::new(stringify!($name), stringify!($type), $name)),*]
        }
    };
}

constants! {
    VERSION: i32 = 3;
    SUBVERSION: i32 = 1;
    SUCCESS: i32 = 0;
    ERR_BUFFER: i32 = 1;
    ERR_COUNT: i32 = 2;
    ERR_TYPE: i32 = 3;
    ERR_TAG: i32 = 4;
    ERR_COMM: i32 = 5;
    ERR_RANK: i32 = 6;
    ERR_ARG: i32 = 13;
    ERR_UNKNOWN: i32 = 14;
    ERR_TRUNCATE: i32 = 15;
    ERR_OTHER: i32 = 16;
    ERR_INTERN: i32 = 17;
    ERR_IN_STATUS: i32 = 18;
    ANY_SOURCE: i32 = -1;
    ANY_TAG: i32 = -1;
    PROC_NULL: i32 = -2;
    UNDEFINED: i32 = -32766;
    STATUS_SIZE: i32 = 5;
    MAX_PROCESSOR_NAME: i32 = 256;
    MAX_ERROR_STRING: i32 = 256;
    MAX_LIBRARY_VERSION_STRING: i32 = 256;
    THREAD_SINGLE: i32 = 0;
    THREAD_FUNNELED: i32 = 1;
    THREAD_SERIALIZED: i32 = 2;
    THREAD_MULTIPLE: i32 = 3;
    ORDER_C: i32 = 0;
    ORDER_FORTRAN: i32 = 1;
    COMM_TYPE_SHARED: i32 = 0;
    MODE_CREATE: i32 = 1;
    MODE_RDONLY: i32 = 2;
    MODE_WRONLY: i32 = 4;
    MODE_RDWR: i32 = 8;
    COMM_NULL: Comm = Comm::new(0);
    COMM_WORLD: Comm = Comm::new(1);
    COMM_SELF: Comm = Comm::new(2);
    GROUP_NULL: Group = Group::new(0);
    GROUP_EMPTY: Group = Group::new(1);
    DATATYPE_NULL: Datatype = Datatype::new(0);
    OP_NULL: Op = Op::new(0);
    REQUEST_NULL: Request = Request::new(0);
    INFO_NULL: Info = Info::new(0);
    FILE_NULL: File = File::new(0);
    ERRORS_ARE_FATAL: Errhandler = Errhandler::new(1);
    ERRORS_RETURN: Errhandler = Errhandler::new(2);
}

/// A constant, as the headers declare it.
pub struct Constant {
    /// Its name, without `MPI_`.
    pub name: &'static str,
    /// `i32`, or one of [`KINDS`](crate::handles::KINDS).
    pub kind: &'static str,
    /// Its value in every language.
    pub value: i32,
}

impl Constant {
    fn new(name: &'static str, kind: &'static str, value: impl Into<i32>) -> Self {
        Self { name, kind, value: value.into() }
    }
}

/// Every constant that is a number.
pub fn all() -> Vec<Constant> {
    let mut all = listed();
    for (index, (name, _)) in ELEMENTS.iter().enumerate() {
        all.push(Constant::new(name, "Datatype", Datatype::new(index + 1)));
    }
    for (index, (name, _)) in OPERATORS.iter().enumerate() {
        all.push(Constant::new(name, "Op", Op::new(index + 1)));
    }
    all
}
