//! Remembers how requests were answered, so that a repeat is not applied again.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use stencil_protocol::JobId;
use stencil_protocol::client::{Refusal, RequestDigest, RetryKey};

/// A client retries for minutes at most, and requests come from people and their scripts.
const KEYS_MAX: usize = 1 << 16;

/// What became of a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Answer {
    Accepted,
    /// It was accepted, and has made this job or given it a driver.
    Opened(JobId),
    Refused(Refusal),
}

/// The answers to the latest requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Keys {
    answers: BTreeMap<RetryKey, (RequestDigest, Answer)>,
    by_age: VecDeque<RetryKey>,
}

impl Keys {
    /// The answer to this request. If its key has been used for another, that is a refusal.
    pub fn get(&self, key: RetryKey, digest: RequestDigest) -> Option<Answer> {
        let (first, answer) = self.answers.get(&key)?;
        Some(if *first == digest { answer.clone() } else { Answer::Refused(Refusal::KeyTaken) })
    }

    pub fn job(&self, key: RetryKey) -> Option<JobId> {
        if let (_, Answer::Opened(job)) = self.answers.get(&key)? { Some(*job) } else { None }
    }

    pub fn insert(&mut self, key: RetryKey, digest: RequestDigest, answer: Answer) {
        if self.by_age.len() == KEYS_MAX
            && let Some(oldest) = self.by_age.pop_front()
        {
            self.answers.remove(&oldest);
        }
        self.by_age.push_back(key);
        self.answers.insert(key, (digest, answer));
    }
}
