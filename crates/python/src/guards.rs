//! Tests that Python objects have not changed, at a few nanoseconds for each reference.
//!
//! A guard keeps every object that it compares with alive, so equal addresses mean the same object.
#![allow(unsafe_code)]

mod versions;

use std::ptr::null_mut;

use pyo3::exceptions::{PyAttributeError, PyKeyboardInterrupt};
use pyo3::ffi;
use pyo3::gc::{PyTraverseError, PyVisit};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyList, PyString};

use self::versions::Verified;
use crate::memory::Memory;

type Object<'py> = Bound<'py, PyAny>;
type Held = Py<PyAny>;

/// A list of guards, each with a subject that says what it guards.
#[pyclass(subclass)]
#[derive(Default)]
pub struct Guards {
    guards: Vec<(Held, Guard)>,
}

enum Guard {
    Entry { scope: Py<PyDict>, key: Held, value: Option<Held>, verified: Verified },
    Dict { dict: Py<PyDict>, keys: Vec<Held>, values: Option<Vec<Held>>, verified: Verified },
    Items { container: Held, items: Vec<Held> },
    Attribute { owner: Held, name: Py<PyString>, value: Option<Held>, by_value: bool },
    Returns { function: Held, value: Held },
    Memory { memory: Py<Memory> },
    Struct { object: Held, bytes: Vec<u8>, parts: Option<Held> },
}

#[pymethods]
impl Guards {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    /// Shows each reference, so that a restart point can account for all those to an object.
    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        let all = |held: &[Held]| held.iter().try_for_each(|it| visit.call(it));
        self.guards.iter().try_for_each(|(subject, guard)| {
            visit.call(subject)?;
            match guard {
                Guard::Entry { scope, key, value, .. } => {
                    visit.call(scope)?;
                    visit.call(key)?;
                    visit.call(value)
                }
                Guard::Dict { dict, keys, values, .. } => {
                    visit.call(dict)?;
                    all(keys)?;
                    all(values.as_deref().unwrap_or_default())
                }
                Guard::Items { container, items } => {
                    visit.call(container).and_then(|()| all(items))
                }
                Guard::Attribute { owner, value, .. } => {
                    visit.call(owner).and_then(|()| visit.call(value))
                }
                Guard::Returns { function, value } => {
                    visit.call(function).and_then(|()| visit.call(value))
                }
                Guard::Memory { memory } => visit.call(memory),
                Guard::Struct { object, parts, .. } => {
                    visit.call(object).and_then(|()| visit.call(parts))
                }
            }
        })
    }

    /// Whether every guard holds.
    fn hold(&self, py: Python<'_>) -> PyResult<bool> {
        for (_, guard) in &self.guards {
            if !guard.holds(py)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Removes the guards that do not hold, and returns their subjects.
    fn take_broken(&mut self, py: Python<'_>) -> PyResult<Vec<Held>> {
        let verdicts = self.guards.iter().map(|(_, guard)| guard.holds(py));
        let mut verdicts = verdicts.collect::<PyResult<Vec<_>>>()?.into_iter();
        let broken = self.guards.extract_if(.., |_| verdicts.next() == Some(false));
        Ok(broken.map(|(subject, _)| subject).collect())
    }

    /// Guards one entry of a dictionary, or its absence.
    fn entry(&mut self, scope: Bound<'_, PyDict>, key: Held) -> PyResult<()> {
        let value = scope.get_item(&key)?.map(Bound::unbind);
        let (subject, verified) = (scope.clone().into_any().unbind(), Verified::for_any_dict());
        self.guards.push((subject, Guard::Entry { scope: scope.unbind(), key, value, verified }));
        Ok(())
    }

    /// Guards which keys a dictionary has.
    fn keys(&mut self, dict: Bound<'_, PyDict>) {
        self.add_dict(dict, false, Verified::for_any_dict());
    }

    /// Guards which objects a dictionary, list or set holds, and their order.
    fn items(&mut self, container: Object<'_>) -> PyResult<()> {
        if let Ok(dict) = container.cast::<PyDict>() {
            self.add_dict(dict.clone(), true, Verified::for_any_dict());
            return Ok(());
        }
        let items =
            container.try_iter()?.map(|item| Ok(item?.unbind())).collect::<PyResult<_>>()?;
        let subject = container.clone().unbind();
        self.guards.push((subject, Guard::Items { container: container.unbind(), items }));
        Ok(())
    }

    /// Like `items` for the dictionary of a module or class, but its size costs nothing.
    fn namespace(&mut self, dict: Bound<'_, PyDict>) {
        let verified = Verified::for_namespace(&dict);
        self.add_dict(dict, true, verified);
    }

    /// Guards which object an attribute is, or with `by_value` that it stays equal.
    fn attribute(&mut self, owner: Object<'_>, name: &str, by_value: bool) -> PyResult<()> {
        let name = PyString::intern(owner.py(), name);
        let value = unless_failed(owner.py(), owner.getattr(&name))?.map(Bound::unbind);
        let (subject, owner, name) = (owner.clone().unbind(), owner.unbind(), name.unbind());
        self.guards.push((subject, Guard::Attribute { owner, name, value, by_value }));
        Ok(())
    }

    /// Guards a subject by a function, which must go on returning an equal value.
    fn returns(&mut self, subject: Held, function: Held, value: Held) {
        self.guards.push((subject, Guard::Returns { function, value }));
    }

    /// Guards an array's bytes by their copy.
    fn memory(&mut self, subject: Held, memory: Py<Memory>) {
        self.guards.push((subject, Guard::Memory { memory }));
    }

    /// Guards an object whose whole state lies in its own C struct, as a random generator's does.
    ///
    /// With `len`, only so many bytes count. `parts` keeps the objects that they point to alive.
    #[pyo3(signature = (object, len = usize::MAX, parts = None))]
    fn inline_state(
        &mut self,
        object: Object<'_>,
        len: usize,
        parts: Option<Held>,
    ) -> PyResult<()> {
        let size: usize = object.get_type().getattr("__basicsize__")?.extract()?;
        let len = len.min(size.saturating_sub(size_of::<ffi::PyObject>()));
        let (subject, bytes) = (object.clone().unbind(), struct_bytes(&object, len).to_vec());
        self.guards.push((subject, Guard::Struct { object: object.unbind(), bytes, parts }));
        Ok(())
    }
}

impl Guards {
    fn add_dict(&mut self, dict: Bound<'_, PyDict>, has_values: bool, verified: Verified) {
        let values = has_values.then(|| dict.iter().map(|(_, value)| value.unbind()).collect());
        let keys = dict.iter().map(|(key, _)| key.unbind()).collect();
        let subject = dict.clone().into_any().unbind();
        self.guards.push((subject, Guard::Dict { dict: dict.unbind(), keys, values, verified }));
    }
}

impl Guard {
    fn holds(&self, py: Python<'_>) -> PyResult<bool> {
        let verdict = match self {
            Self::Entry { scope, key, value, verified } => verified.test(scope.bind(py), |scope| {
                scope.get_item(key).map(|now| is_same(now.as_ref(), value.as_ref()))
            }),
            Self::Dict { dict, keys, values, verified } => {
                verified.test(dict.bind(py), |dict| Ok(has_entries(dict, keys, values.as_deref())))
            }
            Self::Items { container, items } => has_items(container.bind(py), items),
            Self::Attribute { owner, name, value, by_value } => {
                match (unless_failed(py, owner.bind(py).getattr(name))?, value) {
                    (Some(now), Some(value)) if *by_value => now.eq(value),
                    (now, value) => Ok(is_same(now.as_ref(), value.as_ref())),
                }
            }
            Self::Returns { function, value } => {
                function.bind(py).call0().and_then(|now| now.eq(value))
            }
            Self::Memory { memory } => Ok(memory.get().is_unchanged(py)),
            Self::Struct { object, bytes, .. } => {
                Ok(struct_bytes(object.bind(py), bytes.len()) == bytes)
            }
        };
        Ok(unless_failed(py, verdict)? == Some(true))
    }
}

/// Drops any exception but one that Ctrl-C or another signal's handler raises. That can come from
/// any Python code: even reading a function's `__code__` runs audit hooks.
fn unless_failed<T>(py: Python<'_>, result: PyResult<T>) -> PyResult<Option<T>> {
    match result {
        Err(error) if !is_interrupt(py, &error)? => Ok(None),
        result => result.map(Some),
    }
}

fn is_interrupt(py: Python<'_>, error: &PyErr) -> PyResult<bool> {
    static HAS_A_HANDLER: PyOnceLock<Held> = PyOnceLock::new();
    if error.is_instance_of::<PyKeyboardInterrupt>(py) {
        return Ok(true);
    }
    // An absent attribute is asked for at every launch.
    let is_absent = error.is_instance_of::<PyAttributeError>(py);
    let Some(frames) = error.traceback(py).filter(|_| !is_absent) else { return Ok(false) };
    let test = HAS_A_HANDLER.import(py, "stencil._capture.interrupts", "has_a_handler")?;
    test.call1((frames,))?.is_truthy()
}

fn is_same(now: Option<&Object<'_>>, before: Option<&Held>) -> bool {
    now.map(Bound::as_ptr) == before.map(Py::as_ptr)
}

fn has_entries(dict: &Bound<'_, PyDict>, keys: &[Held], values: Option<&[Held]>) -> bool {
    let (mut position, mut key, mut value) = (0, null_mut(), null_mut());
    dict.len() == keys.len()
        && keys.iter().enumerate().all(|(index, before)| {
            // SAFETY: the interpreter's lock is held, and the borrowed results are only compared.
            unsafe { ffi::PyDict_Next(dict.as_ptr(), &mut position, &mut key, &mut value) };
            key == before.as_ptr() && values.is_none_or(|values| value == values[index].as_ptr())
        })
}

fn has_items(container: &Object<'_>, items: &[Held]) -> PyResult<bool> {
    if container.len()? != items.len() {
        return Ok(false);
    }
    if let Ok(list) = container.cast::<PyList>() {
        // SAFETY: each index is in range, and the borrowed result is only compared.
        let at = |index| unsafe { ffi::PyList_GetItem(list.as_ptr(), index) };
        return Ok((0..).zip(items).all(|(index, item)| at(index) == item.as_ptr()));
    }
    for (now, item) in container.try_iter()?.zip(items) {
        if !now?.is(item) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The first `len` bytes after the object's header. They must lie within its type's basic size.
fn struct_bytes<'a>(object: &'a Object<'_>, len: usize) -> &'a [u8] {
    // SAFETY: the object is alive and at least that large, and the interpreter's lock is held.
    unsafe { std::slice::from_raw_parts(object.as_ptr().add(1).cast(), len) }
}
