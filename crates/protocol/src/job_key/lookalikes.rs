//! Guesses at the other keys that a spreadsheet may have made of a key, or made it from.

use super::{
    Case, digest, fold, form,
    numbers::{MARKS, RESPELT_NUMBERS, has_marks, numbers, plain, whole_numbers},
};
use crate::limits::MAX_NAME_BYTES;
use minicbor::{Decode, Encode};
use std::{cell::LazyCell, collections::BTreeSet};

/// A lookalike has at most this many zeros around the numbers in which it differs, all together.
const PADDING: usize = 8;
/// Or this many, if it differs in one number. A key that is only a number, and so loses all its zeros in
/// a spreadsheet, may have as many as fit.
const LONE_PADDING: usize = 24;
/// Of those, at most this many follow one fraction.
const FRACTION_PADDING: usize = 3;
/// Each is looked up. Only a key with several fractions, or forty numbers, has more.
const MAX_LOOKALIKES: usize = 1024;
/// No program gives a shorter number an exponent.
const EXPONENT_DIGITS: usize = 5;
/// A spreadsheet rounds a number this long to six digits. R rounds any to fifteen.
const ROUNDED_DIGITS: usize = 12;

/// Other keys, which a spreadsheet may have made this one from, or may make of it: `007` and `7`, or
/// `1.10` and `1.1`. They can also name different tubes, so they are never taken for it.
pub fn lookalikes(key: &str) -> Vec<String> {
    let own = form(key, Case::Kept);
    let exponents = with_exponents(&own);
    let mut all = with_other_zeros(key, own);
    all.extend(exponents);
    all
}

/// Those of its [`lookalikes`] that differ in more than zeros.
pub fn exponents(key: &str) -> Vec<String> {
    with_exponents(&form(key, Case::Kept))
}

/// A short hash of a key's [`form`] without the zeros that lead its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Root(#[n(0)] u32);

impl Root {
    pub fn of(key: &str) -> Self {
        let (mut text, mut is_in_number) = (form(key, Case::Folded), false);
        text.retain(|c| {
            is_in_number = c.is_ascii_digit() && (is_in_number || c != '0');
            is_in_number || c != '0'
        });
        Self(u32::from_be_bytes(digest(&text).0.as_chunks().0[0]))
    }

    /// `Some` if all the key's [`lookalikes`] have its root, except for its [`exponents`].
    pub fn shared(key: &str) -> Option<Self> {
        (key.is_ascii() && !has_marks(&fold(key, Case::Kept))).then(|| Self::of(key))
    }
}

/// The key's [`form`] with no zeros around any of its numbers.
pub fn unpadded(key: &str) -> String {
    let mut key = form(key, Case::Kept);
    for at in numbers(&key, '.').into_iter().rev() {
        let (whole, fraction) = significant(&key[at.clone()], '.');
        let number = format!("{whole:0>1}.{fraction}");
        key.replace_range(at, number.trim_end_matches('.'));
    }
    key
}

/// Its [`unpadded`] form, unless it is sure to be that or one of its [`lookalikes`]. No guess need
/// find such a key, so a ledger files it under that form too.
pub fn filed_under(key: &str) -> Option<String> {
    let key = form(key, Case::Kept);
    let (all, bare) = (numbers(&key, '.'), unpadded(&key));
    let padded = all.iter().filter(|at| at.len() > 1 && key[at.start..].starts_with('0')).count();
    let is_guessed = !has_marks(&key)
        && padded == 1
        && all.len() * LONE_PADDING < MAX_LOOKALIKES / 2
        && key.len() - bare.len() <= LONE_PADDING;
    (key != bare && !is_guessed).then_some(bare)
}

/// What a key shares with the [`lookalikes`] that differ in zeros, and with a few other keys. [`alike`]
/// tells them apart.
pub fn stem(key: &str) -> String {
    fold(key, Case::Folded).replace(|c| c == '0' || MARKS.contains(&c), "")
}

/// Tells whether another key is this one or a lookalike of it, in any letter case.
pub fn alike(key: &str) -> impl Fn(&str) -> bool {
    let forms = LazyCell::new(move || {
        let all = lookalikes(key).into_iter().chain([key.into()]);
        BTreeSet::from_iter(all.map(|it| form(&it, Case::Folded)))
    });
    move |other| forms.contains(&form(other, Case::Folded))
}

/// Only releases up to 0.5.0 could spend these.
fn with_exponents(own: &str) -> Vec<String> {
    let mut all = vec![own.to_owned()];
    let long = whole_numbers(own).into_iter().filter(|(at, _)| at.len() >= EXPONENT_DIGITS);
    // From the back, so that the earlier numbers keep their places.
    for (at, _) in long.rev().take(RESPELT_NUMBERS) {
        let Ok(number) = own[at.clone()].parse::<f64>() else { continue };
        let decimals = if at.len() < ROUNDED_DIGITS { &[14][..] } else { &[14, 5] };
        let spellings = BTreeSet::from_iter(decimals.iter().map(|&it| scientific(number, it)));
        for other in all.clone() {
            all.extend(
                spellings.iter().map(|it| [&other[..at.start], it, &other[at.end..]].concat()),
            );
        }
    }
    all[1..].iter().map(|it| plain(it)).collect()
}

/// As C's `%g` writes it: `1.2e+07`.
fn scientific(number: f64, decimals: usize) -> String {
    let text = format!("{number:.decimals$e}");
    let (digits, power) = text.split_once('e').unwrap_or_default();
    format!("{}e+{power:0>2}", digits.trim_end_matches('0').trim_end_matches('.'))
}

fn with_other_zeros(key: &str, own: String) -> Vec<String> {
    let typed = fold(key, Case::Kept);
    // Its form takes `12.250` for thousands, but that may be a fraction.
    let mut all = paddings(&own, '.');
    if typed != own {
        all.extend(paddings(&typed, '.'));
    }
    if typed.contains(',') && has_marks(&typed) {
        all.extend(paddings(&typed, ','));
    }
    all.sort_by_key(|(_, zeros)| *zeros);
    let others = all.into_iter().map(|(other, _)| other);
    if !has_marks(&typed) {
        return others.skip(1).take(MAX_LOOKALIKES).collect();
    }
    let mut seen = BTreeSet::from([own]);
    let forms = others.map(|other| plain(&other));
    forms.filter(|other| seen.insert(other.clone())).take(MAX_LOOKALIKES).collect()
}

/// The key with other zeros around its numbers, and how many were put in. `mark` begins a fraction.
fn paddings(key: &str, mark: char) -> Vec<(String, usize)> {
    let mut all = vec![(key.to_owned(), 0)];
    // From the back, so that the earlier numbers keep their places.
    for (place, at) in numbers(key, mark).into_iter().rev().enumerate() {
        // Each earlier number is changed alone.
        let so_far = if place < RESPELT_NUMBERS { all.len() } else { 1 };
        let typed = &key[at.clone()];
        let (whole, fraction) = significant(typed, mark);
        let bare = format!("{whole:0>1}{mark}{fraction}");
        let room = if typed == key { MAX_NAME_BYTES.saturating_sub(whole.len()) } else { 0 };
        let most = room.max(LONE_PADDING);
        let bare = bare.trim_end_matches(mark);
        let padded = ["0".repeat(most), bare.into(), "0".repeat(FRACTION_PADDING)].concat();
        for after in 0..=if fraction.is_empty() { 0 } else { FRACTION_PADDING } {
            for before in 0..=most - after {
                let number = &padded[most - before..most + bare.len() + after];
                let so_far = if before + after <= PADDING { so_far } else { 1 };
                for index in (0..so_far).filter(|_| number != typed) {
                    let (other, zeros) = (&all[index].0, all[index].1 + before + after);
                    if zeros <= PADDING || index == 0 {
                        all.push(([&other[..at.start], number, &other[at.end..]].concat(), zeros));
                    }
                }
            }
        }
    }
    all
}

/// The digits before and after the mark, without the zeros that only pad them.
fn significant(number: &str, mark: char) -> (&str, &str) {
    let (whole, fraction) = number.split_once(mark).unwrap_or((number, ""));
    (whole.trim_start_matches('0'), fraction.trim_end_matches('0'))
}
