//! What children have printed that no leader has yet taken.

use std::collections::VecDeque;

use stencil_protocol::node::{FromNode, Printer};

/// Beyond this the oldest lines are dropped, and stay only in their files.
const KEPT_BYTES_MAX: usize = 1 << 20;

type NumberedLines = (u64, Printer, String);

#[derive(Default)]
pub(super) struct Prints {
    untaken: VecDeque<NumberedLines>,
    bytes: usize,
    count: u64,
}

impl Prints {
    /// Keeps the text, and returns the message that tells of it.
    pub fn add(&mut self, printer: Printer, text: String) -> FromNode {
        self.count += 1;
        let entry = (self.count, printer, text);
        let message = message(&entry);
        self.bytes += size(&entry);
        self.untaken.push_back(entry);
        while self.bytes > KEPT_BYTES_MAX {
            self.drop_oldest();
        }
        message
    }

    pub fn on_taken(&mut self, number: u64) {
        while self.untaken.front().is_some_and(|entry| entry.0 <= number) {
            self.drop_oldest();
        }
    }

    pub fn forget(&mut self) {
        self.on_taken(self.count);
    }

    /// What a new session must be told.
    pub fn untaken(&self) -> impl Iterator<Item = FromNode> {
        self.untaken.iter().map(message)
    }

    fn drop_oldest(&mut self) {
        self.bytes -= self.untaken.pop_front().as_ref().map_or(self.bytes, size);
    }
}

fn size((_, _, text): &NumberedLines) -> usize {
    size_of::<NumberedLines>() + text.len()
}

fn message((number, printer, text): &NumberedLines) -> FromNode {
    FromNode::Printed(*number, *printer, text.clone())
}
