//! MPI's named constants, without their prefix `MPI_`.

use crate::elements::{ELEMENTS, OPERATORS};
use crate::handles::{Comm, Datatype, Errhandler, File, Group, Info, Op, Request};

macro_rules! constants {
    ($($name:ident: $type:ident = $value:expr;)*) => {
        $(pub(crate) const $name: $type = $value;)*

        fn listed() -> Vec<Constant> {
            vec![$(constant(stringify!($name), stringify!($type), $name)),*]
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
    ERR_REQUEST: i32 = 7;
    ERR_ROOT: i32 = 8;
    ERR_GROUP: i32 = 9;
    ERR_OP: i32 = 10;
    ERR_TOPOLOGY: i32 = 11;
    ERR_DIMS: i32 = 12;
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
    MAX_DATAREP_STRING: i32 = 128;
    MAX_INFO_KEY: i32 = 255;
    MAX_INFO_VAL: i32 = 1024;
    MAX_OBJECT_NAME: i32 = 128;
    MAX_PORT_NAME: i32 = 256;
    BSEND_OVERHEAD: i32 = 128;
    TAG_UB: i32 = 0;
    THREAD_SINGLE: i32 = 0;
    THREAD_FUNNELED: i32 = 1;
    THREAD_SERIALIZED: i32 = 2;
    THREAD_MULTIPLE: i32 = 3;
    ORDER_C: i32 = 0;
    ORDER_FORTRAN: i32 = 1;
    COMM_TYPE_SHARED: i32 = 0;
    TYPECLASS_INTEGER: i32 = 1;
    TYPECLASS_REAL: i32 = 2;
    TYPECLASS_COMPLEX: i32 = 3;
    MODE_CREATE: i32 = 1;
    MODE_RDONLY: i32 = 2;
    MODE_WRONLY: i32 = 4;
    MODE_RDWR: i32 = 8;
    MODE_DELETE_ON_CLOSE: i32 = 16;
    MODE_UNIQUE_OPEN: i32 = 32;
    MODE_EXCL: i32 = 64;
    MODE_APPEND: i32 = 128;
    MODE_SEQUENTIAL: i32 = 256;
    COMM_NULL: Comm = Comm::new(0);
    COMM_WORLD: Comm = Comm::new(1);
    COMM_SELF: Comm = Comm::new(2);
    GROUP_NULL: Group = Group::new(0);
    GROUP_EMPTY: Group = Group::new(1);
    DATATYPE_NULL: Datatype = Datatype::new(0);
    OP_NULL: Op = Op::new(0);
    REQUEST_NULL: Request = Request::new(0);
    INFO_NULL: Info = Info::new(0);
    INFO_ENV: Info = Info::new(1);
    FILE_NULL: File = File::new(0);
    ERRHANDLER_NULL: Errhandler = Errhandler::new(0);
    ERRORS_ARE_FATAL: Errhandler = Errhandler::new(1);
    ERRORS_RETURN: Errhandler = Errhandler::new(2);
}

/// The classes of errors that follow `ERR_IN_STATUS`.
const ERRORS: &str = "ERR_PENDING ERR_ACCESS ERR_AMODE ERR_ASSERT ERR_BAD_FILE ERR_BASE \
    ERR_CONVERSION ERR_DISP ERR_DUP_DATAREP ERR_FILE_EXISTS ERR_FILE_IN_USE \
    ERR_FILE ERR_INFO_KEY ERR_INFO_NOKEY ERR_INFO_VALUE ERR_INFO ERR_IO \
    ERR_KEYVAL ERR_LOCKTYPE ERR_NAME ERR_NO_MEM ERR_NOT_SAME ERR_NO_SPACE \
    ERR_NO_SUCH_FILE ERR_PORT ERR_QUOTA ERR_READ_ONLY ERR_RMA_CONFLICT \
    ERR_RMA_SYNC ERR_SERVICE ERR_SIZE ERR_SPAWN ERR_UNSUPPORTED_DATAREP \
    ERR_UNSUPPORTED_OPERATION ERR_WIN ERR_RMA_RANGE ERR_RMA_ATTACH \
    ERR_RMA_FLAVOR ERR_RMA_SHARED ERR_LASTCODE";

/// The standard's other names, which serve only what Stencil lacks. Fortran would take an undeclared
/// one for an unset variable, so it gets each with a value that every call refuses.
pub const UNUSABLE: &str = "2COMPLEX 2DOUBLE_COMPLEX APPNUM ARGVS_NULL ARGV_NULL CART \
    COMBINER_CONTIGUOUS COMBINER_DARRAY COMBINER_DUP COMBINER_F90_COMPLEX \
    COMBINER_F90_INTEGER COMBINER_F90_REAL COMBINER_HINDEXED \
    COMBINER_HINDEXED_BLOCK COMBINER_HINDEXED_INTEGER COMBINER_HVECTOR \
    COMBINER_HVECTOR_INTEGER COMBINER_INDEXED COMBINER_INDEXED_BLOCK \
    COMBINER_NAMED COMBINER_RESIZED COMBINER_STRUCT COMBINER_STRUCT_INTEGER \
    COMBINER_SUBARRAY COMBINER_VECTOR CONGRUENT DISPLACEMENT_CURRENT \
    DISTRIBUTE_BLOCK DISTRIBUTE_CYCLIC DISTRIBUTE_DFLT_DARG DISTRIBUTE_NONE \
    DIST_GRAPH ERRCODES_IGNORE GRAPH HOST IDENT INTEGER16 IO KEYVAL_INVALID \
    LASTUSEDCODE LB LOCK_EXCLUSIVE LOCK_SHARED MESSAGE_NO_PROC MESSAGE_NULL \
    MODE_NOCHECK MODE_NOPRECEDE MODE_NOPUT MODE_NOSTORE MODE_NOSUCCEED NO_OP \
    REAL2 REPLACE ROOT SEEK_CUR SEEK_END SEEK_SET SIMILAR \
    UB UNEQUAL UNIVERSE_SIZE WIN_BASE \
    WIN_CREATE_FLAVOR WIN_DISP_UNIT WIN_FLAVOR_ALLOCATE WIN_FLAVOR_CREATE \
    WIN_FLAVOR_DYNAMIC WIN_FLAVOR_SHARED WIN_MODEL WIN_NULL WIN_SEPARATE \
    WIN_SIZE WIN_UNIFIED WTIME_IS_GLOBAL";

/// A constant, as the headers declare it.
pub struct Constant {
    /// Its name, without `MPI_`.
    pub name: &'static str,
    /// `i32`, or one of [`KINDS`](crate::handles::KINDS).
    pub kind: &'static str,
    /// Its value in every language.
    pub value: i32,
}

fn constant(name: &'static str, kind: &'static str, value: impl Into<i32>) -> Constant {
    Constant { name, kind, value: value.into() }
}

/// Every constant that is a number.
pub fn all() -> Vec<Constant> {
    let mut all = listed();
    for (index, (name, _)) in ELEMENTS.iter().enumerate() {
        all.push(constant(name, "Datatype", Datatype::new(index + 1)));
    }
    for (index, (name, _)) in OPERATORS.iter().enumerate() {
        all.push(constant(name, "Op", Op::new(index + 1)));
    }
    for (name, value) in ERRORS.split(' ').zip(ERR_IN_STATUS + 1..) {
        all.push(constant(name, "i32", value));
    }
    all
}
