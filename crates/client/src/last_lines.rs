//! Finds where the last lines of a stream begin, by reading it backwards.

use std::ops::Range;

/// Where to begin to read a stream.
#[derive(Clone, Copy, Debug)]
pub enum Start {
    Offset(u64),
    LastLines(u64),
}

/// Give it each span that is [`Search::wanted`], until there is none.
pub struct Search {
    lines: u64,
    /// Nothing before this has been looked at.
    end: u64,
    pub start: u64,
}

impl Search {
    pub fn new(start: Start, len: u64) -> Self {
        match start {
            Start::Offset(offset) => Self { lines: 0, end: 0, start: offset.min(len) },
            Start::LastLines(0) => Self { lines: 0, end: 0, start: len },
            // A newline at the very end begins no line.
            Start::LastLines(lines) => Self { lines, end: len.saturating_sub(1), start: 0 },
        }
    }

    /// It begins at a multiple of `step`.
    pub fn wanted(&self, step: u64) -> Option<Range<u64>> {
        Some(self.end.checked_sub(1)? / step * step..self.end)
    }

    /// `bytes` begin where the span does, and may go on past it.
    pub fn take(&mut self, span: Range<u64>, bytes: &[u8]) {
        self.end = span.start;
        let bytes = &bytes[..bytes.len().min((span.end - span.start) as usize)];
        for (at, _) in bytes.iter().enumerate().rev().filter(|(_, byte)| **byte == b'\n') {
            self.lines -= 1;
            if self.lines == 0 {
                (self.start, self.end) = (span.start + at as u64 + 1, 0);
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_tail_at_any_step() {
        for text in ["", "\n", "a", "a\nbb\n\nccc\n", "\n\na\nbb"] {
            let all = Vec::from_iter(text.split_inclusive('\n'));
            for (lines, step) in (0..6).flat_map(|lines| (1..5).map(move |step| (lines, step))) {
                let mut search = Search::new(Start::LastLines(lines as u64), text.len() as u64);
                while let Some(span) = search.wanted(step) {
                    search.take(span.clone(), &text.as_bytes()[span.start as usize..]);
                }
                let expected = all[all.len().saturating_sub(lines)..].concat();
                assert_eq!(text[search.start as usize..], expected, "{text:?} {lines} {step}");
            }
        }
    }
}
