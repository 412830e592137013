//! The integers by which a program names MPI's objects. They are the same in C and Fortran.

use std::marker::PhantomData;

use crate::Result;

/// A handle's low bits are an index, which is 0 for the null handle. Its high bits are its kind,
/// so that arguments in the wrong order are noticed.
const INDEX_BITS: u32 = 26;

/// What all kinds of handle share.
pub trait Handle: Copy + Into<i32> {
    /// The type's name, without `MPI_`.
    const KIND: &str;
    /// The handle with this index.
    fn at(index: usize) -> Self;
}

macro_rules! handles {
    ($($name:ident = $kind:literal),*) => {
        /// The name of each type of handle, without `MPI_`.
        pub const KINDS: &[&str] = &[$(stringify!($name)),*];
        $(
            #[doc = concat!("`MPI_", stringify!($name), "`.")]
            #[derive(Clone, Copy, PartialEq, Eq)]
            #[repr(transparent)]
            pub struct $name(i32);

            impl $name {
                pub(crate) const fn new(index: usize) -> Self {
                    Self($kind << INDEX_BITS | index as i32)
                }
            }

            impl Handle for $name {
                const KIND: &str = stringify!($name);
                fn at(index: usize) -> Self {
                    Self::new(index)
                }
            }

            impl From<$name> for i32 {
                fn from(handle: $name) -> i32 {
                    handle.0
                }
            }

        )*
    };
}

handles!(
    Comm = 1,
    Group = 2,
    Datatype = 3,
    Op = 4,
    Request = 5,
    Info = 6,
    File = 7,
    Errhandler = 8
);

/// The live objects of one kind. The index of a removed object is used again.
#[derive(Clone)]
pub(crate) struct Table<H, T> {
    slots: Vec<Option<T>>,
    free: Vec<usize>,
    predefined: usize,
    kind: PhantomData<H>,
}

impl<H: Handle, T> Table<H, T> {
    /// The predefined objects get the indexes from 1 on.
    pub fn new(predefined: impl IntoIterator<Item = T>) -> Self {
        let slots: Vec<_> = [None].into_iter().chain(predefined.into_iter().map(Some)).collect();
        Self { predefined: slots.len() - 1, slots, free: Vec::new(), kind: PhantomData }
    }

    pub fn add(&mut self, object: T) -> H {
        let index = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        assert!(index < 1 << INDEX_BITS, "too many of MPI_{} were never freed", H::KIND);
        self.slots[index] = Some(object);
        H::at(index)
    }

    pub fn get(&self, handle: H) -> Result<&T> {
        let slot = self.slots.get(Self::index(handle));
        slot.and_then(Option::as_ref).ok_or_else(|| Self::invalid(handle))
    }

    pub fn get_mut(&mut self, handle: H) -> Result<&mut T> {
        let slot = self.slots.get_mut(Self::index(handle));
        slot.and_then(Option::as_mut).ok_or_else(|| Self::invalid(handle))
    }

    pub fn remove(&mut self, handle: H) -> Result<T> {
        let index = Self::index(handle);
        ensure!(!(1..=self.predefined).contains(&index), "this MPI_{} is predefined", H::KIND);
        let object = self.slots.get_mut(index).and_then(Option::take);
        object.inspect(|_| self.free.push(index)).ok_or_else(|| Self::invalid(handle))
    }

    fn index(handle: H) -> usize {
        (handle.into() ^ H::at(0).into()) as usize
    }

    fn invalid(handle: H) -> String {
        match Self::index(handle) {
            0 => format!("the MPI_{} is null", H::KIND),
            _ => format!("{} is not an MPI_{}, or it has been freed", handle.into(), H::KIND),
        }
    }
}
