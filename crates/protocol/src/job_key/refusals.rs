//! Which keys are refused, since they could mislead or stand for another.

use super::{Case, fold, is_blank, is_foreign, is_invisible, numbers::numbers, prototype};
use crate::limits::MAX_NAME_BYTES;
use icu_properties::{
    CodePointMapData, CodePointSetData,
    props::{BidiControl, GeneralCategory},
};
use unicode_normalization::UnicodeNormalization;

/// What R, pandas, JavaScript and databases write for an empty cell.
pub const MISSING: [&str; 11] =
    ["NA", "N/A", "<NA>", "NaN", "nan", "NaT", "NULL", "null", "None", "\\N", "undefined"];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadKey {
    #[error("the key has nothing visible in it")]
    Blank,
    #[error("the key is longer than {MAX_NAME_BYTES} bytes")]
    TooLong,
    #[error("the key holds U+{:04X}, which has no agreed appearance; type it afresh", *.0 as u32)]
    Unprintable(char),
    #[error(
        "the key looks like {latin:?}, but its {letter:?} is U+{:04X}, from another script; \
         type it in Latin letters",
        *letter as u32
    )]
    Imitation { letter: char, latin: String },
    #[error("{0} is a long number that a spreadsheet has rounded; format it as text")]
    Rounded(String),
    #[error(
        "{0} has a number with an exponent, as R and spreadsheets write long ones; write all of \
         its digits"
    )]
    Exponent(String),
    #[error(
        "{0} may be a whole number or that many thousands; unless somebody has run it under this \
         spelling on any worker, write its digits alone"
    )]
    Ambiguous(String),
    #[error(
        "{0} is what a program writes for a missing value, so this reagent could run again under \
         its true key; give it that key"
    )]
    Missing(&'static str),
}

/// Whether a key may be spent. One that fails may still name a job from before this rule.
pub fn check(key: &str) -> Result<(), BadKey> {
    if key.len() > MAX_NAME_BYTES {
        return Err(BadKey::TooLong);
    } else if let Some(unprintable) = key.chars().find(|&c| is_unprintable(c)) {
        return Err(BadKey::Unprintable(unprintable));
    } else if key.chars().all(|c| is_blank(c) || is_invisible(c)) {
        return Err(BadKey::Blank);
    }
    // Folding cannot serve such keys: Greek `ν` passes for `v`, and its capital for `N`.
    let foreign: Vec<_> = key.nfkd().filter(|&c| is_foreign(c)).collect();
    match foreign.first() {
        Some(&letter) if foreign.iter().all(|&c| prototype(c).is_ascii()) => {
            Err(BadKey::Imitation { letter, latin: fold(key, Case::Kept).nfc().collect() })
        }
        _ => Ok(()),
    }
}

/// Whether a key may name something consumed. These could be any of several that are spent.
pub fn check_numbers(key: &str) -> Result<(), BadKey> {
    let key = fold(key, Case::Kept);
    let is_ambiguous = |number: &&str| {
        matches!(number.as_bytes(), [b'1'..=b'9', more @ .., b'.', b'0', b'0', b'0']
            if more.len() < 3 && !more.contains(&b'.'))
    };
    match numbers(&key, '.').into_iter().map(|at| &key[at]).find(is_ambiguous) {
        Some(number) => Err(BadKey::Ambiguous(number.into())),
        None if is_rounded(&key) => Err(BadKey::Rounded(key)),
        None if has_exponent(&key) => Err(BadKey::Exponent(key)),
        None => missing_value(&key).map_or(Ok(()), |it| Err(BadKey::Missing(it))),
    }
}

/// Whether `key` leads to the job of `first` only if a number is read one way, as `40.000` does to `40`.
pub fn may_differ(key: &str, first: &str) -> bool {
    check_numbers(key).is_err() && fold(first, Case::Folded) != fold(key, Case::Folded)
}

/// Such as `1.23457E+12`, `1e+05` or `1.23457E12`. `1E5` is more likely a well or a clone.
pub fn is_rounded(key: &str) -> bool {
    let number = key.replace(',', ".");
    let parts = number.split_once(['E', 'e']).filter(|_| number.parse::<f64>().is_ok());
    parts.is_some_and(|(digits, power)| {
        power.starts_with('+') || digits.contains('.') && !power.starts_with('-')
    })
}

/// As in `r-1e+05`, which R makes of `r-` and 100000.
pub(super) fn has_exponent(key: &str) -> bool {
    let is_it =
        |it: &[u8]| matches!(it, [b'0'..=b'9', b'e' | b'E', b'+', b'0'..=b'9', b'0'..=b'9']);
    key.as_bytes().windows(5).any(is_it)
}

/// The whole key in any case, or its last word just as a program spells it. `buffer-Na` has none.
fn missing_value(key: &str) -> Option<&'static str> {
    let is_last_word =
        |it: &&str| key.strip_suffix(it).is_some_and(|rest| !rest.ends_with(char::is_alphanumeric));
    let whole = || MISSING.into_iter().find(|it| it.eq_ignore_ascii_case(key));
    MISSING.into_iter().find(is_last_word).or_else(whole)
}

/// A bidirectional control is invisible too, but it reorders its neighbours.
pub(super) fn is_unprintable(c: char) -> bool {
    use GeneralCategory::{Control, Format, PrivateUse, Unassigned};
    match CodePointMapData::<GeneralCategory>::new().get(c) {
        Control => !is_blank(c),
        Format => !is_invisible(c) || CodePointSetData::new::<BidiControl>().contains(c),
        PrivateUse | Unassigned => true,
        // The marks for an embedded object and for bytes that could not be decoded.
        _ => matches!(c, '\u{fffc}' | char::REPLACEMENT_CHARACTER),
    }
}
