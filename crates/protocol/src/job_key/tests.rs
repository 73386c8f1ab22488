use super::{
    refusals::{has_exponent, is_unprintable},
    *,
};
use crate::limits::MAX_NAME_BYTES;

#[test]
fn keys_that_look_alike_are_one_key() {
    let groups: [&[&str]; 7] = [
        &["FC1", "FC1 ", "FC1\r", "\tFC1\r\n", "FC1\u{a0}", "FC1\u{2800}", "ＦＣ１"],
        &["FC1", "\u{feff}FC1", "F\u{200b}C\u{ad}1", "FC1\u{fe0f}", "FC1\u{3164}"],
        &["run 7", "run  7", "run\u{a0}7", "run \u{200b} 7"],
        &["S-1", "S\u{2010}1", "S\u{2013}1", "S\u{2014}1", "S\u{2212}1"],
        &["Zoé", "Zoe\u{301}"],
        &["10\u{b5}g", "10\u{3bc}g", "10\u{3bc}\u{261}"],
        &["Ж-AI", "Ж-\u{410}\u{406}", "Ж-\u{391}\u{399}"],
    ];
    for (group, case) in groups.iter().flat_map(|g| [(g, Case::Kept), (g, Case::Folded)]) {
        for key in *group {
            assert_eq!((check(key), fold(key, case)), (Ok(()), fold(group[0], case)), "{key:?}");
        }
    }
}

#[test]
fn case_is_folded_only_on_request() {
    for (a, b) in [("FC1", "fc1"), ("É1", "é1"), ("ПРОБА", "проба"), ("MASSE", "Maße")]
    {
        assert_ne!(fold(a, Case::Kept), fold(b, Case::Kept));
        assert_eq!(fold(a, Case::Folded), fold(b, Case::Folded));
    }
}

#[test]
fn keys_that_a_person_can_tell_apart_stay_apart() {
    let keys = [
        "I1",
        "L1",
        "11",
        "O1",
        "01",
        "m",
        "rn",
        "e",
        "é",
        "è",
        "A 1",
        "A1",
        "A-1",
        "A_1",
        "Müller",
        "Søren",
        "Łódź",
        "β-actin",
        "проба-1",
        "試料1",
        "試料2",
        "δείγμα",
    ];
    let mut folded = keys.map(|key| fold(key, Case::Folded)).to_vec();
    folded.sort();
    folded.dedup();
    assert_eq!(folded.len(), keys.len());
    assert_eq!(keys.map(check), keys.map(|_| Ok(())));
}

#[test]
fn keys_that_would_mislead_are_refused() {
    let imitation = |letter, latin: &str| BadKey::Imitation { letter, latin: latin.into() };
    for (key, why) in [
        ("", BadKey::Blank),
        (" \u{200b}", BadKey::Blank),
        ("FC\u{8}1", BadKey::Unprintable('\u{8}')),
        ("\u{202e}1CF", BadKey::Unprintable('\u{202e}')),
        ("FC\u{e000}", BadKey::Unprintable('\u{e000}')),
        ("F\u{421}1", imitation('\u{421}', "FC1")),
        ("\u{410}\u{412}1", imitation('\u{410}', "AB1")),
        (&"k".repeat(257), BadKey::TooLong),
    ] {
        assert_eq!(check(key), Err(why));
    }
}

#[test]
fn a_whole_number_is_the_same_in_every_format() {
    let formats = [
        "40117",
        "40117.0",
        "40117.00",
        "40117.0000000",
        "40117,00",
        "40,117",
        "40,117.00",
        "40.117",
        "40.117,00",
        "40 117,0",
        "40\u{202f}117",
        "40'117.00",
        "40\u{2019}117",
        "４０１１７．００",
    ];
    for (number, text) in
        formats.iter().flat_map(|it| ["#", "é7_#.csv", "#-1-2-3-#"].map(|text| (it, text)))
    {
        let written = |number| form(&text.replace('#', number), Case::Kept);
        assert_eq!(written(number), written("40117"), "{number} in {text}");
    }
    for key in
        ["1.10", "0.125", "1.1", "1.01", "1.0.2", "10.0.0.0", "1,10", "1 00", "007", "a.0", ".", ""]
    {
        assert_eq!(form(key, Case::Kept), key);
    }
}

#[test]
fn every_padding_is_guessed_from_the_unpadded_key_or_filed_under_it() {
    let bare = "A1-2-3-4";
    let guesses = lookalikes(bare);
    for choice in 1..4_usize.pow(4) {
        let [a, b, c, d] = [0, 2, 4, 6].map(|at| "0".repeat([0, 1, 24, 25][choice >> at & 3]));
        let key = format!("A{a}1-{b}2-{c}3-{d}4");
        assert_eq!(unpadded(&key), bare);
        assert!(guesses.contains(&key) || filed_under(&key).unwrap() == bare, "{key}");
    }
    assert_eq!(filed_under("x00.10000-00").unwrap(), "x0.1-0");
    assert_eq!(["FC000123", "FC10", "0"].map(filed_under), [None, None, None]);
}

#[test]
fn a_number_without_its_zeros_is_a_lookalike_both_ways() {
    let is_like = |a, b: &str| lookalikes(a).contains(&form(b, Case::Kept));
    let one = [("007123", "7123"), ("r7-01_L2", "r7-1_L2"), ("1.10", "1.1"), ("00", "0")];
    let several = [("01-02", "1-2"), ("01-2", "1-02"), ("000071-A01-1.10", "71-A1-1.1")];
    let fractions =
        [("12.250", "12.25"), ("07.10", "7.1"), ("8,10", "8,1"), ("07.0-1-2-3", "7-1-2-3")];
    for (a, b) in one.into_iter().chain(several).chain(fractions) {
        assert!(is_like(a, b) && is_like(b, a), "{a} and {b}");
        assert!(alike(a)(&b.to_lowercase()) && alike(a)(a), "{a} and {b}");
        assert!(lookalikes(a).iter().all(|it| stem(it) == stem(a) || has_exponent(it)), "{a}");
    }
    assert!(is_like("417", &format!("{:0>MAX_NAME_BYTES$}", 417)));
    assert!(is_like("FC417-1", &format!("FC{:0>27}-1", 417)));
    assert!(is_like("007.0", "7") && !is_like("A,1", "A,1") && is_like("A,1", "A,01"));
    assert!(lookalikes("01.10-01.10-01.10-01.10").len() < 2048);
    for (a, b) in [("1", "10"), ("1.1", "11"), ("1.01", "1.1"), ("7", "7"), ("FC", "FC0")] {
        assert!(!is_like(a, b) && !is_like(b, a) && alike(a)(b) == (a == b), "{a} and {b}");
    }
}

#[test]
fn a_shared_root_is_that_of_every_lookalike() {
    let (mut rng, mut shared) = (crate::Rng::seeded(1), 0);
    for _ in 0..500 {
        let parts = ["0", "00", "1", "70", "-", "-", "a", "B", " ", ".", "é"];
        let key = String::from_iter((0..6).map(|_| parts[rng.below(11) as usize]));
        let Some(root) = Root::shared(&key) else { continue };
        shared += 1;
        for from in [key.clone(), unpadded(&key)] {
            let mut others = lookalikes(&from);
            others.truncate(others.len() - exponents(&from).len());
            assert!(others.iter().chain([&from]).all(|it| Root::of(it) == root), "{key}");
        }
    }
    assert!(shared > 100);
    assert!(["P10-1", "P1-10", "P11"].iter().all(|it| Root::of(it) != Root::of("P1-1")));
}

#[test]
fn a_number_that_may_stand_for_several_names_no_reagent() {
    for key in ["40.000", "r7-1.000_a", "4.0117E+04", "1e+05", "1,2E+11", "r-1e+05", "1.2E+07_a"] {
        assert!(check_numbers(key).is_err(), "{key}");
    }
    for key in ["40000", "40.00", "40117.000", "0.000", "1.000.000", "1E5", "E+1"] {
        assert_eq!(check_numbers(key), Ok(()), "{key}");
    }
}

#[test]
fn a_missing_value_names_no_reagent() {
    for key in ["NA", "na", "NaN", "#N/A", "<NA>", "none", "r-NA", "r_nan", "lot 7 None "] {
        assert!(matches!(check_numbers(key), Err(BadKey::Missing(_))), "{key}");
    }
    for key in ["NA12878", "DNA", "r-cDNA", "buffer-Na", "drug-none", "7NA"] {
        assert_eq!(check_numbers(key), Ok(()), "{key}");
    }
}

#[test]
fn a_long_number_finds_what_was_spent_with_an_exponent() {
    for (key, spent) in [
        ("r-100000", "r-1e+05"),
        ("r-100,000.0", "R-1.00E+05"),
        ("12000000_a", "1.2e+07_a"),
        ("r-123400000", "r-1.234e+08"),
        ("100000-123456-2000000", "1e+05-123456-2e+06"),
        ("FC1234567890123", "FC1.23457E+12"),
    ] {
        assert!(alike(key)(spent), "{key} and {spent}");
    }
    assert!(!alike("r-100001")("r-1e+05") && !alike("r-1000001")("r-1e+06"));
}

#[test]
fn the_numberings_of_a_key_begin_with_its_own() {
    assert_eq!(
        numberings("é40117.0"),
        ["é40117.0", "é40117", "é40117.00", "é40117.000", "é40117,00", "é40,117", "é40,117.00"]
    );
    assert_eq!(numberings("r7-0.0")[..4], ["r7-0.0", "r7-0", "r7.0-0", "r7.0-0.0"]);
    assert_eq!(numberings("1.10"), ["1.10"]);
}

#[test]
fn every_numbering_of_a_key_has_its_form() {
    let mut rng = crate::Rng::seeded(1);
    for _ in 0..5000 {
        let pick = |_| ["0", "1", ".", ".0", "-", "é"][rng.below(6) as usize];
        let key = String::from_iter((0..10).map(pick));
        let all = numberings(&key);
        assert!(all.iter().all(|it| form(it, Case::Kept) == form(&key, Case::Kept)), "{all:?}");
    }
}

#[test]
fn older_keys_are_tried_as_typed_first() {
    let all = spellings("fc1 ", Case::Folded);
    assert_eq!(all[0], "fc1 ");
    assert!(["fc1", "Fc1", "FC1", "FC1\r"].iter().all(|form| all.contains(&form.to_string())));
    assert!(!spellings("fc1", Case::Kept).contains(&"FC1".into()));
}

/// If new Unicode tables change this, keys that are spent may no longer be found.
#[test]
fn the_fold_of_every_character_is_pinned() {
    let mut all = String::new();
    for key in ('\0'..'\u{20000}').filter(|&c| !is_unprintable(c)).map(String::from) {
        all.extend([fold(&key, Case::Kept), fold(&key, Case::Folded), "\n".into()]);
    }
    assert_eq!(format!("{:.16}", Hash::of(all.as_bytes())), "4fd811e876beff5b");
}
