//! A sample sheet gives one job for each of its rows, in order, or says what is wrong.
#![no_main]

use clap::Parser;
use sealrun_protocol::{
    Address,
    message::{ParamInfo, TaskInfo},
};
use sealrun_sheet::{self as sheet, Catalogue, Columns, Known};

/// Each parameter is named after its type. A file would be looked for on the disk.
const PARAMS: [&str; 4] = ["string", "int", "float", "bool"];

const FLAGS: [&str; 7] = [
    "--worker=w",
    "--task=t",
    "--key=r-{id}",
    "--column=string=id",
    "--ignore-column=note",
    "--section=Data",
    "--column=int={id}0",
];

#[derive(Parser)]
#[command(no_binary_name = true)]
struct Flags {
    #[command(flatten)]
    columns: Columns,
}

// The first byte chooses the options.
libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&options, bytes)) = bytes.split_first() else { return };
    let chosen = FLAGS.iter().enumerate().filter(|(bit, _)| options >> bit & 1 == 1);
    let Flags { columns } = Flags::parse_from(chosen.map(|(_, flag)| *flag));
    let rows = match sheet::read(bytes, &columns, &PARAMS.map(Into::into)).unwrap() {
        Ok(sheet) => sheet.rows,
        Err(problems) => return assert!(!problems.is_empty()),
    };
    assert!(rows.is_sorted_by(|row, next| row.number < next.number));
    let (count, catalogue) =
        (rows.len(), rows.iter().map(|row| (row.worker.clone(), Ok(worker()))));
    let catalogue = Catalogue::from_iter(catalogue);
    match sheet::check(rows, &catalogue, &columns, "".as_ref()) {
        Ok(checked) => assert_eq!(checked.jobs.len(), count),
        Err(problems) => assert!(!problems.is_empty()),
    }
});

fn worker() -> Known {
    let param = |kind: &str| ParamInfo {
        name: kind.into(),
        kind: kind.into(),
        optional: Some(true),
        ..ParamInfo::default()
    };
    let task = |(name, require_key): (&str, _)| TaskInfo {
        name: name.into(),
        params: PARAMS.map(param).into(),
        require_key,
        ..TaskInfo::default()
    };
    Known { address: Address::default(), tasks: [("t", false), ("k", true)].map(task).into() }
}
