//! A driver's own copy of its job's [record](stencil_protocol::record).
//!
//! The controllers drop a page once three machines have stored it. If all three lose it, no other
//! driver could continue the job, so the leader asks the running driver for the page and stores it again.

use std::collections::BTreeMap;

use bytes::Bytes;
use stencil_model::{Answer, Statement, ValueId};
use stencil_protocol::client::Past;
use stencil_protocol::record::{Entry, padded_end};

use super::values::Values;

/// The copy holds no more than this. Later pages are then only in the stores.
const BYTES_MAX: u64 = 256 << 20;

#[derive(Debug, Default)]
pub(super) struct RecordCopy {
    page_bytes: u64,
    /// The known start of each page, by number.
    pages: BTreeMap<u64, Vec<u8>>,
    /// Where the entry of the driver's next committed statement begins, and that statement's first value.
    end: u64,
    next_value: ValueId,
    /// The page in which the first restart point ends.
    last_setup_page: Option<u64>,
}

impl RecordCopy {
    pub fn new(past: &Past) -> Self {
        let page_bytes = past.record_page_bytes;
        let last_setup_page = past.first_point.and_then(|it| it.record.checked_div(page_bytes));
        let (end, next_value) = (past.end.record, past.end.value);
        Self { page_bytes, pages: BTreeMap::new(), end, next_value, last_setup_page }
    }

    /// Takes a part of the record, from `offset` on.
    pub fn add(&mut self, mut offset: u64, mut bytes: &[u8]) {
        while !bytes.is_empty() && self.page_bytes > 0 {
            let (number, start) = (offset / self.page_bytes, (offset % self.page_bytes) as usize);
            let (part, rest) = bytes.split_at(bytes.len().min(self.page_bytes as usize - start));
            if start == 0 && (self.pages.len() as u64) < BYTES_MAX / self.page_bytes {
                self.pages.entry(number).or_default();
            }
            if let Some(page) = self.pages.get_mut(&number)
                && let Some(new) = page.len().checked_sub(start).and_then(|old| part.get(old..))
            {
                page.extend_from_slice(new);
            }
            (offset, bytes) = (offset + part.len() as u64, rest);
        }
    }

    /// Adds the entry that the controllers have made for the driver's next committed statement.
    pub fn on_committed(&mut self, mut statement: Statement, values: &Values) {
        match &statement {
            Statement::Fetched(Answer::Included(entries)) => return self.append(entries),
            // Its pages are added as they are sent.
            Statement::Fetched(Answer::Withheld { bytes, .. }) => {
                return self.end = padded_end(self.end + bytes, self.page_bytes);
            }
            _ => {}
        }
        values.fill_in(statement.args_mut());
        let first = self.next_value.0;
        if let Statement::Block(block) = &statement {
            self.next_value.0 += u64::from(block.body.registers);
        }
        let made = (first..self.next_value.0).map(|id| values.get(ValueId(id)).unwrap_or_default());
        let (entry, start) = (Entry::new(&statement, made), self.end);
        self.append(&entry.header());
        self.append(&entry.bytes);
        // The next checkpoint makes the pages between two restart points unnecessary.
        if matches!(statement, Statement::RestartPoint(_)) && self.page_bytes > 0 {
            let setup = *self.last_setup_page.get_or_insert(self.end / self.page_bytes);
            self.pages.retain(|&number, _| number <= setup || number >= start / self.page_bytes);
        }
    }

    /// Where the entries of the driver's committed statements end.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// Takes the last bytes of a page.
    pub fn add_page_end(&mut self, number: u64, bytes: &[u8]) {
        self.add((number + 1) * self.page_bytes - bytes.len() as u64, bytes);
    }

    /// The page with this number, if the copy has all of it.
    pub fn page(&self, number: u64) -> Option<Bytes> {
        let page = self.pages.get(&number).filter(|page| page.len() as u64 == self.page_bytes)?;
        Some(Bytes::copy_from_slice(page))
    }

    fn append(&mut self, bytes: &[u8]) {
        self.add(self.end, bytes);
        self.end += bytes.len() as u64;
    }
}
