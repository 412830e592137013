//! The driver's part in a job's return to its saved checkpoint (`journal/falling-back.md`).

use stencil_model::files::Version;
use stencil_protocol::client::FromDriver;

/// The leader's question whether input files are unchanged, and the promise that an answer makes.
#[derive(Debug, Default)]
pub(crate) struct InputCheck {
    question: Option<(u64, Vec<(String, Version)>)>,
    unsent_answer: Option<u64>,
    has_answered: bool,
}

impl InputCheck {
    pub(super) fn ask(&mut self, number: u64, files: Vec<(String, Version)>) {
        self.question = Some((number, files));
    }

    /// The number and the files of the question that is open.
    pub fn question(&self) -> Option<(u64, Vec<(String, Version)>)> {
        self.question.clone()
    }

    /// Says that those files are unchanged, unless the question has been withdrawn meanwhile.
    pub fn answer(&mut self, number: u64) {
        if self.question.take_if(|it| it.0 == number).is_some() {
            (self.unsent_answer, self.has_answered) = (Some(number), true);
        }
    }

    /// Whether the script must not go on, since it could change those files.
    pub fn holds_script(&self) -> bool {
        self.has_answered
    }

    pub(super) fn poll(&mut self) -> Option<FromDriver> {
        self.unsent_answer.take().map(FromDriver::InputsUnchanged)
    }
}
