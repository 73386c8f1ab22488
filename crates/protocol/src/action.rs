//! What a request asks for.

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

/// It is encoded as the task's name, and a cancel as empty text, which no task can be called.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Runs the task with this name.
    Run(String),
    /// Cancels whatever job has, or would have, the request's key.
    CancelKey,
}

impl Action {
    pub fn task(&self) -> Option<&str> {
        match self {
            Self::Run(task) => Some(task),
            Self::CancelKey => None,
        }
    }
}

impl<C> Encode<C> for Action {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.str(self.task().unwrap_or_default())?.ok()
    }
}

impl<C> Decode<'_, C> for Action {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        Ok(match decoder.str()? {
            "" => Self::CancelKey,
            task => Self::Run(task.into()),
        })
    }
}
