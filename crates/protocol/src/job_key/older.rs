//! Guesses at how a key was typed, for the entries of releases that kept the hash of one spelling.

use super::{
    Case, fold,
    numbers::{RESPELT_NUMBERS, plain, whole_numbers},
    tidy,
};
use unicode_normalization::UnicodeNormalization;

/// The key as typed, then the likeliest other ways in which its last whole numbers were written. A
/// release kept the hash of one, and its entry can only be found by that.
pub fn numberings(key: &str) -> Vec<String> {
    let plain = plain(key);
    let (mut forms, mut formatted) = (vec![plain.clone()], Vec::new());
    // From the back, so that each form is still plain up to the next number.
    for (digits, end) in whole_numbers(&plain).into_iter().rev().take(RESPELT_NUMBERS) {
        // A data frame adds this to every column that has a blank cell.
        for index in 0..forms.len() {
            forms.push([&forms[index][..end], ".0", &forms[index][end..]].concat());
        }
        let (before, number) = (&plain[..digits.start], &plain[digits]);
        let groups = number.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy);
        let grouped = &Vec::from_iter(groups).join(",")[..];
        let formats =
            [(number, ".00"), (number, ".000"), (number, ",00"), (grouped, ""), (grouped, ".00")];
        formatted
            .extend(formats.map(|(number, zeros)| [before, number, zeros, &plain[end..]].concat()));
    }
    let mut all = vec![key.to_owned()];
    for form in forms.into_iter().chain(formatted) {
        all.extend((!all.contains(&form)).then_some(form));
    }
    all
}

/// The key as typed, then the likeliest other ways in which it was typed before. A ledger entry
/// from before keys were folded is the hash of one spelling, and can only be found by that.
pub fn spellings(key: &str, case: Case) -> Vec<String> {
    let tidy = tidy(key);
    let mut forms = vec![tidy.nfc().collect(), tidy.nfd().collect(), fold(key, Case::Kept)];
    if case == Case::Folded {
        let cased = |form: &String| {
            let (first, rest) = form.split_at(form.ceil_char_boundary(1));
            [form.to_uppercase(), form.to_lowercase(), first.to_uppercase() + &rest.to_lowercase()]
        };
        forms.extend(Vec::from_iter(forms.iter().flat_map(cased)));
    }
    forms.sort_unstable();
    forms.dedup();
    let margins = [("", ""), ("", " "), ("", "\r"), ("", "\u{a0}"), (" ", ""), ("\u{feff}", "")];
    let padded = margins
        .iter()
        .flat_map(|(before, after)| forms.iter().map(move |form| format!("{before}{form}{after}")));
    [key.to_owned()].into_iter().chain(padded.filter(|form| form != key)).collect()
}
