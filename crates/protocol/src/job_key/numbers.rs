//! Finds the numbers in a key, in whatever format a program wrote them.

use std::ops::Range;

/// They group a number's digits, or begin its fraction.
pub(super) const MARKS: [char; 4] = ['.', ',', ' ', '\''];
/// Each number more than doubles the guesses at a key.
pub(super) const RESPELT_NUMBERS: usize = 3;

/// Without one of these after a digit, each number is its digits alone.
pub(super) fn has_marks(key: &str) -> bool {
    let is_mark = |pair: &[u8]| pair[0].is_ascii_digit() && MARKS.contains(&pair[1].into());
    key.as_bytes().windows(2).any(is_mark)
}

/// Each run of digits, with the marks inside it.
pub(super) fn numbers(key: &str, mark: char) -> Vec<Range<usize>> {
    let (mut found, mut start) = (Vec::new(), 0);
    for run in key.split_inclusive(|c: char| !c.is_ascii_digit() && c != mark) {
        let is_digit = |c: char| c.is_ascii_digit();
        let ends = run.find(is_digit).zip(run.rfind(is_digit));
        found.extend(ends.map(|(first, last)| start + first..start + last + 1));
        start += run.len();
    }
    found
}

/// With each whole number as its digits alone.
pub(super) fn plain(key: &str) -> String {
    if !has_marks(key) {
        return key.into();
    }
    let is_mark = |at: usize, c| {
        let digits = || key[at + 1..].bytes().take_while(u8::is_ascii_digit).count();
        matches!(c, ',' | ' ' | '\'')
            && key[..at].ends_with(|c: char| c.is_ascii_digit())
            && digits() > 0
            && digits() % 3 == 0
    };
    let kept =
        String::from_iter(key.char_indices().filter(|&(at, c)| !is_mark(at, c)).map(|it| it.1));
    let mut plain = String::new();
    for part in kept.split_inclusive(|c: char| !c.is_ascii_digit() && c != '.') {
        let number = part.trim_end_matches(|c: char| !c.is_ascii_digit());
        let (first, rest) = number.split_once('.').unwrap_or_default();
        // `40.117` has thousands in much of Europe, but `40.000` cannot be both 40 and 40000.
        let is_grouped = matches!(first.as_bytes(), [b'1'..=b'9', more @ ..] if more.len() < 3)
            && rest.split('.').all(|group| group.len() == 3)
            && (rest != "000" || part.ends_with(','));
        plain += &if is_grouped { number.replace('.', "") } else { number.into() };
        plain += &part[number.len()..];
    }
    for (digits, end) in whole_numbers(&plain).into_iter().rev() {
        plain.replace_range(digits.end..end, "");
    }
    plain
}

/// The digits of each, and where the zeros of its fraction end. `1.10` and `1.0.2` hold none.
pub(super) fn whole_numbers(key: &str) -> Vec<(Range<usize>, usize)> {
    let (mut found, mut start) = (Vec::new(), 0);
    let is_numeric = |byte: &u8| byte.is_ascii_digit() || *byte == b'.';
    for run in key.as_bytes().chunk_by(|a, b| is_numeric(a) == is_numeric(b)) {
        let first = start + run.iter().take_while(|&&byte| byte == b'.').count();
        let end = run.iter().rposition(u8::is_ascii_digit).map_or(first, |last| start + last + 1);
        let (digits, fraction) = key[first..end].split_once('.').unwrap_or((&key[first..end], ""));
        let is_zero = |text: &str| text.bytes().all(|byte| byte == b'0');
        start += run.len();
        match found.last_mut() {
            _ if digits.is_empty() || !is_zero(fraction) => {}
            // After a decimal comma.
            Some((_, last)) if &key[*last..first] == "," && is_zero(digits) => *last = end,
            _ => found.push((first..first + digits.len(), end)),
        }
    }
    found
}
