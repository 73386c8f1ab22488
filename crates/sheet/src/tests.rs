use std::io::{self, Read};
use std::path::Path;

use clap::Parser;
use proptest::test_runner::{Config, RngSeed};
use sealrun_protocol::Address;
use sealrun_protocol::message::{ParamInfo, TaskInfo};

use super::{Catalogue, Columns, Known, Problem};

const CLEAN: &str = "worker,task,key,sample\nseq,run,A1,Zoë\nseq,run,,\"a,b\"\n";
const AS_IT_CAME: &str = "--worker seq --task run --column sample=Sample_ID --key r7-{Sample_ID}";
const PARAMS: [&str; 3] = ["sample", "cycles", "load_pm"];

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    columns: Columns,
}

/// `seq` and `alias` are one worker, and `other` is another. Each has `run`, and `spend`, which needs a key.
fn catalogue() -> Catalogue {
    let param = |name: &str| ParamInfo {
        name: name.into(),
        kind: if name == "load_pm" { "float" } else { "string" }.into(),
        optional: Some(name == "cycles"),
        default: (name == "load_pm").then(|| "2.0".into()),
        ..ParamInfo::default()
    };
    let task = |name: &str| TaskInfo {
        name: name.into(),
        params: PARAMS.map(param).into(),
        require_key: name == "spend",
        ..TaskInfo::default()
    };
    let known =
        |id| Ok(Known { address: Address([id; 32]), tasks: ["run", "spend"].map(task).into() });
    [("seq", 1), ("alias", 1), ("other", 2)].map(|(name, id)| (name.into(), known(id))).into()
}

/// Each job as `worker task key values…`, and then each comment; or else the problems.
fn outcome(source: impl Read, flags: &str) -> Result<Vec<String>, Vec<String>> {
    let Flags { columns } =
        Flags::parse_from(["batch"].into_iter().chain(flags.split_whitespace()));
    let words = |problems: Vec<Problem>| Vec::from_iter(problems.iter().map(Problem::to_string));
    let sheet = super::read(source, &columns, &PARAMS.map(Into::into)).unwrap().map_err(words)?;
    let checked = super::check(sheet.rows, &catalogue(), &columns, Path::new("."));
    let checked = checked.map_err(words)?;
    if !checked.unless_spent.is_empty() {
        return Err(words(checked.unless_spent.into_iter().map(|it| it.1).collect()));
    }
    let jobs = checked.jobs.into_iter().map(|job| {
        let named = [job.worker, job.task, job.key.unwrap_or("-".into())];
        Vec::from_iter(named.into_iter().chain(job.params.into_values())).join(" ")
    });
    Ok(jobs.chain(sheet.comments.iter().map(|(row, start)| format!("{row}: {start}"))).collect())
}

fn jobs(sheet: impl AsRef<[u8]>, flags: &str) -> Vec<String> {
    let shown = String::from_utf8_lossy(sheet.as_ref());
    outcome(sheet.as_ref(), flags).unwrap_or_else(|problems| panic!("{shown}: {problems:?}"))
}

fn problems(sheet: impl AsRef<[u8]>, flags: &str) -> Vec<String> {
    outcome(sheet.as_ref(), flags).unwrap_err()
}

#[test]
fn saved_forms_give_the_same_jobs() {
    let utf16 = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    let forms = [
        CLEAN.into(),
        format!("\u{feff}{CLEAN}").into_bytes(),
        CLEAN.replace('\n', "\r\n").into_bytes(),
        CLEAN.replace('\n', "\r").into_bytes(),
        CLEAN.trim_end().into(),
        format!("Plate 7, Monday\n\n{CLEAN},,,\n\n").into_bytes(),
        format!("[Plate 7]\n# columns: key,worker,task\n{CLEAN}").into_bytes(),
        format!("#{CLEAN}").into_bytes(),
        [b"Ren\xe9's plate\n", CLEAN.as_bytes()].concat(),
        "sep=;\nWorker;TASK; Key ;Sample;\nseq;run;A1; Zoë\u{a0};\n;;;;\nseq;run;;a,b;\n".into(),
        utf16("\u{feff}worker\ttask\tkey\tsample\r\nseq\trun\tA1\tZoë\r\nseq\trun\t\ta,b\r\n"),
        r#"{"worker":"seq","task":"run","key":"A1","params":{"sample":"Zoë"}}

           {"worker":"seq","task":"run","key":null,"params":{"sample":"a,b","lane":null}}"#
            .into(),
    ];
    for form in forms {
        assert_eq!(jobs(form, ""), ["seq run A1 Zoë", "seq run - a,b"]);
    }
}

#[test]
fn sheets_made_for_other_programs_need_no_edits() {
    let forms = [
        "Sample_ID,Lane,Notes,Notes\nS1,1,#N/A,x\nS2,1,,\n",
        "\"\",\"sample id\",\"sample\"\n1,S1,x\n2,S2,y\n",
        "Sample_ID,Notes\nS1,\"two\nlines\"\nS2,\n",
        "#Sample_ID\tBarcode\nS1\tACGT\nS2\tTGCA\n",
        "[Header],,\nSample_ID,none,\n[Reads]\n151\n[Data],,\nLane,Sample_ID,\n1,S1,\n1,S2,\n",
        "[Header];\nA;b\n;\n[BCLConvert_Data];\nSample_ID;Index\nS1;A\nS2;C\n;\n[Cloud_Data];\nSample_ID;P\nS9;p\n",
        "[Header]\n[Own_Data]\nSample_ID\nS1\nS2\n[Own_Settings]\nVersion\n",
        "{\"params\":{\"Sample_ID\":\"S1\"}}\n{\"task\":\"run\",\"params\":{\"Sample_ID\":\"S2\",\"x\":[]}}",
    ];
    for form in forms {
        assert_eq!(jobs(form, AS_IT_CAME), ["seq run r7-S1 S1", "seq run r7-S2 S2"]);
    }
    let titled = "Plate;sample\nSample;Cycles;Lane\nS1;75;1\n";
    assert_eq!(jobs(titled, "--worker seq --task run"), ["seq run - 75 S1"]);
    assert_eq!(
        jobs("task,sample\nrun,S1", "--worker seq --key {task}-{sample}"),
        ["seq run run-S1 S1"]
    );
    let two = "[A_Data]\nSample_ID\nS1\n[B_Data]\nSample_ID\nS2\n";
    assert_eq!(jobs(two, &format!("{AS_IT_CAME} --section b_data")), ["seq run r7-S2 S2"]);
    assert!(problems(two, AS_IT_CAME)[0].starts_with("the sections A_Data, B_Data all fit"));
}

#[test]
fn a_labs_own_sections_are_not_read() {
    let data = "[Header],,,,,,\n[Data],,,,,,\nLane,Sample_ID,Plate,Well,index,index2,Sample_Project\n\
                1,S1,P,A1,AC,GT,liver\n1,S2,P,A2,CC,GA,liver\n,,,,,,\n";
    for own in [
        "[Bioinformatics],,,,,,\nSample_Project,Study,RC,Fwd,Rev,Filter,Kit\nliver,7,no,A,C,no,x\n\
         [Contact],,,,,,\nEmail,Sample_Project,,,,,\nann@example.org,liver,,,,,\n",
        "[Billing],,,,,,\nAccount,Owner,Share,,,,\n17,Ann,100,,,,\n",
    ] {
        assert_eq!(
            jobs([data, own].concat(), AS_IT_CAME),
            ["seq run r7-S1 S1", "seq run r7-S2 S2"]
        );
    }
}

#[test]
fn any_section_ends_the_table_and_the_advice_runs_none_of_it() {
    let table = "Sample_ID,fastqs,kind\nS1,/a,gex\n";
    for label in
        ["[samples]", "[samples],,", "[samples] # pooled", "[samples],# pooled", ",[samples],"]
    {
        let later = format!("{label}\nmouse,tags,note\na,CMO301,control\n");
        let sheet = format!("[gex],,\nreference,/r,new\n[libraries],,\n{table}{later}");
        assert!(problems(&sheet, AS_IT_CAME)[0].contains("pass --section \"libraries\""));
        assert_eq!(
            jobs(&sheet, &format!("{AS_IT_CAME} --section libraries")),
            ["seq run r7-S1 S1"]
        );
        assert!(problems([table, &later].concat(), AS_IT_CAME)[0].contains("a row [Data] above"));
        let advised = format!("[Data]\n{table}{later}");
        assert_eq!(jobs(advised, &format!("{AS_IT_CAME} --section Data")), ["seq run r7-S1 S1"]);
    }
    let found = problems(format!("[libraries]\n{table}[samples],of Ann,\n"), AS_IT_CAME);
    assert!(found[0].starts_with("row 4: \"[samples]\" starts like a section's"), "{found:?}");
}

#[test]
fn formulas_and_whole_sections_in_comments_are_no_labels() {
    let sheet = "sample,cycles\n[Na+].[Cl-],1\n[3H] water,2\n#[old]\n#S9,9\nS3,3\n";
    let found = jobs(sheet, "--worker seq --task run");
    assert_eq!(found[..3], ["seq run - 1 [Na+].[Cl-]", "seq run - 2 [3H] water", "seq run - 3 S3"]);
}

#[test]
fn options_never_override_or_lose_a_cell_in_silence() {
    for (sheet, expected) in [
        (
            "Sample_ID,key\nS1,FC1\n",
            "row 2, column key: it is \"FC1\", but --key makes it \"r7-S1\"",
        ),
        ("Sample_ID,worker\nS1,other\n", "row 2, column worker: it is \"other\""),
        ("Sample_ID,cylces\nS1,75\n", "row 2, column cylces: the task run has no such parameter"),
        ("Lane,Sample_ID\n1,\n", "row 2, column Sample_ID: the cell is empty"),
        ("Lane,Sample_ID\n1,#S1\n", "row 2, column Sample_ID: a key cannot start with '#'"),
        ("Sample_ID\n1.2E+11\n", "row 2, column Sample_ID: 1.2E+11 is a long number"),
        ("Sample_ID,cycles\nS1,75\nS1,76\n", "row 3, column key: row 2 gives the key"),
        ("Sample_ID,cycles\nS1,75\nTotal,75\n", "row 3: \"Total\" looks like a row of totals"),
        ("Sample_ID,x\nS1,\"a\nS2,b\"\n", "row 2, column x: the cell holds a line break"),
        ("Sample\nS1\n", "no row names the columns [\"Sample_ID\"]"),
    ] {
        let found = problems(sheet, AS_IT_CAME);
        assert!(found[0].starts_with(expected), "{found:?}");
    }
    let found = problems("a,b\n1,2\n", "--worker seq --task run --column sample=a --column lane=b");
    assert!(found[0].starts_with("row 2, column lane: the task run has no such"), "{found:?}");
}

#[test]
fn a_column_that_seems_meant_for_an_unset_parameter_is_not_skipped() {
    for name in ["n_cycles", "Read cycles", "Read1Cycles", "CYCLES (R1)", "n_cycle", "Load"] {
        let found = problems(format!("Sample_ID,{name}\nS1,300\n"), AS_IT_CAME);
        let expected = format!("row 2, column {name}: the task run has no such parameter");
        assert!(found[0].starts_with(&expected), "{found:?}");
    }
    let sheet = "Sample_ID,Sample_Name,cycles,Index cycles,Loaded by,%\nS1,a,75,8,b,1\n";
    assert_eq!(jobs(sheet, AS_IT_CAME), ["seq run r7-S1 75 S1"]);
}

#[test]
fn a_point_may_mark_thousands_where_commas_are_decimal() {
    let sheet = |separator, first, second| {
        format!("sample|load_pm\na|{first}\nb|{second}\n").replace('|', separator)
    };
    let flags = "--worker seq --task run";
    for (separator, other) in [(";", "1,5"), (";", "750"), ("\t", "1,5"), (",", "\"0,125\"")] {
        let found = problems(sheet(separator, "1.500", other), flags);
        assert!(found[0].starts_with("row 2, column load_pm: in a sheet with"), "{found:?}");
    }
    for (separator, first, second) in
        [(",", "1.500", "0.125"), ("\t", "1.500", "0.125"), (";", "1.5000", "0.125")]
    {
        let expected = ["seq run - 1.5 a", "seq run - 0.125 b"];
        assert_eq!(jobs(sheet(separator, first, second), flags), expected);
    }
}

#[test]
fn a_commented_row_is_named_and_never_a_job() {
    for (sheet, start) in [
        ("key,worker,task,sample\n#A,seq,run,a\nB,seq,run,b", "#A"),
        ("key;worker;task;sample\n\"# A\";seq;run;a\nB;seq;run;b", "# A"),
        ("key\tworker\ttask\tsample\n \u{200b}#A\tseq\trun\ta\nB\tseq\trun\tb", "#A"),
        (",key,worker,task,sample\n,#A,seq,run,a\n,B,seq,run,b", "#A"),
        (
            "\n# {}\n{\"worker\":\"seq\",\"task\":\"run\",\"key\":\"B\",\"params\":{\"sample\":\"b\"}}",
            "# {}",
        ),
    ] {
        assert_eq!(jobs(sheet, ""), ["seq run B b".into(), format!("2: {start}")]);
    }
    assert_eq!(jobs("worker,task,sample\nseq,run,#1", ""), ["seq run - #1"]);
}

#[test]
fn keys_clash_as_their_worker_would_see_them() {
    let sheet =
        |task, worker| format!("worker,task,key,sample\nseq,{task},FC1,a\n{worker},{task},fc1,b");
    let found = problems(sheet("spend", "alias"), "");
    assert_eq!(found, ["row 3, column key: row 2 gives the key \"fc1\" to other work"]);
    for (task, worker) in [("run", "alias"), ("spend", "other")] {
        assert_eq!(jobs(sheet(task, worker), "").len(), 2);
    }
}

#[test]
fn problems_name_the_row_that_a_spreadsheet_shows() {
    let found =
        problems("\"Two\r\nlines\"\r\n\r\nworker,task\r\n\r\n\r\nseq,\r\nseq,run,x\r\n", "");
    assert!(found[0].starts_with("row 6, column task: the cell is empty"), "{found:?}");
    assert!(found[1].starts_with("row 7, column 3: \"x\" has no heading"), "{found:?}");
}

#[test]
fn what_could_be_misread_is_refused() {
    let cases: [(&[u8], &str); 16] = [
        (b"", "no row names the columns"),
        (b"worker,task\n", "it holds no jobs"),
        (b"worker,task,key,Key\nseq,run,a,b\n", "row 2, column Key: the header names it twice"),
        (
            b"worker,task,s\nseq,run,\"open\nseq,run,lost\n",
            "row 2, column s: the cell holds a line break",
        ),
        (
            b"worker,task,s\n#seq,run,\"open\nseq,run,lost\n",
            "row 2, column s: the cell holds a line break",
        ),
        (
            b"worker,task,key,sample,cycles\nseq,run,S2,151\n",
            "row 2, column cycles: the row ends before",
        ),
        (b"key,worker,task\n//A,seq,run\n", "row 2: \"//A\" starts with '//', like a comment"),
        (b"key,worker,task\n; A,seq,run\n", "row 2: \"; A\" starts with ';', like a comment"),
        (b"key,worker,task\n %A,seq,run\n", "row 2: \"%A\" starts with '%', like a comment"),
        (b"worker,task,key\nseq,run,#A\n", "row 2, column key: a key cannot start with '#'"),
        (b"key,worker,task\n#N/A,seq,run\n", "row 2, column key: #N/A is a spreadsheet's error"),
        (b"worker,task,sample\nseq,run,Zo\xeb\n", "row 2, column sample: this is not UTF-8"),
        (b"PK\x03\x04\x14\0", "row 1: this is not UTF-8"),
        (br#"{"worker":"w","task":"t","kye":"a"}"#, "row 1: unknown field `kye`"),
        (
            br#"{"worker":"seq","task":"run","params":{"sample":[1]}}"#,
            "row 1, column sample: give a string",
        ),
        (b"{\"worker\":\"w\",\"task\":\"t\"}\n{\"worker\":", "row 2: EOF"),
    ];
    for (sheet, expected) in cases {
        let found = problems(sheet, "");
        assert!(found[0].starts_with(expected), "{found:?}");
    }
}

#[test]
fn a_doubtful_row_is_never_read_in_some_other_way() {
    let named = "--worker seq --task run";
    for (sheet, flags, expected) in [
        ("seq,run,a\nworker,task,sample\nseq,run,z", "", "row 1: it looks like a job"),
        ("key,sample\nA,a\nkey,sample,cycles\nB,b,1", named, "row 2: it looks like a job"),
        ("[Data]\nA,a\nkey,sample\nB,b", named, "row 2: it looks like a job"),
        ("key,sample\nA,a\nsample,key\nb,B", named, "row 3: it looks like a second header"),
        ("[Data]\nkey,sample\nA,a\n[Plate 2]\nB,b", named, "row 4: it would end the table"),
        ("key,sample\nA,#SPILL!", named, "row 2, column sample: #SPILL! is a spreadsheet's"),
        ("key,sample\n#NV,a", named, "row 2, column key: #NV is a spreadsheet's"),
        (
            "sample,id\na,#7",
            "--worker seq --task run --column key=id",
            "row 2, column key: a key cannot",
        ),
        (
            r#"{"params":{"sample":"a"}}"#,
            "--worker seq --task run --column key=id",
            "no line has \"id\"",
        ),
        (
            "key,sample\n007,a\n7,a",
            "--worker seq --task spend",
            "row 3, column key: it differs only in zeros",
        ),
        ("key,sample,notes\nS1,bob", named, "row 2, column notes: the row ends before"),
        ("key,sample\n1e+05,a", named, "row 2, column key: 1e+05 is a long number"),
        ("key,sample\n1.23457E12,a", named, "row 2, column key: 1.23457E12 is a long number"),
        ("sample, key\na, \"FC1\"", named, "row 2, column key: a space comes before its quote"),
        (
            "sample,key\n\"5\\\" tube\",FC1",
            named,
            "row 2, column sample: a space comes before its quote, or text after",
        ),
        ("sample, \"key\"\na, FC1", named, "row 1, column 2: a space comes before its quote"),
        ("key,sample\nF\u{421}2,a", named, "row 2, column key: the key looks like \"FC2\""),
        ("task,key,sample\nrun,r7,a\nspend,r7,a", "--worker seq", "row 3, column key: row 2 gives"),
        ("key,sample,Amount\nA,a,2", "--worker seq --task spend", "row 2, column Amount: the task"),
    ] {
        let found = problems(sheet, flags);
        assert!(found[0].starts_with(expected), "{found:?}");
    }
    assert_eq!(jobs("Operator,Bob,\nkey,sample,notes\n1E5,a,", named), ["seq run 1E5 a"]);
    assert_eq!(jobs("key,sample\nA,a\nKey,Sample,\nB,b", named), ["seq run A a", "seq run B b"]);
    let whole = "key,sample,cycles,load_pm,notes\nA,a,1,,x\nB,b,,2,y";
    assert_eq!(jobs(whole, "--worker seq --task spend"), ["seq spend A 1 a", "seq spend B 2 b"]);
}

#[test]
fn a_default_that_is_written_out_is_the_same_work() {
    let sheet = |load| format!("worker,task,key,sample,load_pm\nseq,run,A,a,\nseq,run,A,a,{load}");
    assert_eq!(jobs(sheet("2"), "").len(), 2);
    assert!(problems(sheet("3"), "")[0].ends_with("to other work"));
}

#[test]
fn a_file_that_is_no_sheet_is_refused_by_its_start() {
    for (byte, expected) in [(0, "row 1: this is not UTF-8"), (b'A', "no row names the columns")] {
        let mut source = io::repeat(byte).take(3 << 30);
        assert!(outcome(&mut source, "").unwrap_err()[0].starts_with(expected));
        assert_eq!((3 << 30) - source.limit(), super::HEAD_BYTES);
    }
}

#[test]
fn json_numbers_keep_their_digits() {
    let line =
        r#"{"worker":"seq","task":"run","key":123456789012345678901,"params":{"sample":1.10}}"#;
    assert_eq!(jobs(line, ""), ["seq run 123456789012345678901 1.10"]);
}

#[test]
fn a_value_can_be_made_from_cells() {
    let flags = "--worker seq --task run --column sample=in/{Sample_ID}_L{lane}.fq";
    let jobs = |rows: &str| outcome(format!("[Data]\nSample_ID,Lane\n{rows}").as_bytes(), flags);
    assert_eq!(jobs("A,1\nB,2\n").unwrap(), ["seq run - in/A_L1.fq", "seq run - in/B_L2.fq"]);
    assert_eq!(
        jobs("A,1\nB,\n").unwrap_err(),
        ["row 4, column lane: the cell is empty, and the value of sample is made from it"]
    );
}

#[test]
fn a_second_header_is_no_comment() {
    let sheet = "#Sample_ID,Well\nS1,A1\n#Well,Sample_ID\nA2,S2\n";
    assert!(problems(sheet, AS_IT_CAME)[0].contains("second header"));
}

/// Each `*` becomes its row's number. Illumina's own sections hold no jobs, so they are left out.
const LINES: [&str; 13] = [
    "key,sample",
    "key,sample",
    "K*,S*",
    "K*,S*",
    "K*,S*",
    ",S*",
    "S*",
    "#K*,S*",
    "",
    "[Data]",
    "[Samples]",
    "[Long_Reads]",
    "[Run_Header]",
];

proptest::proptest! {
    #![proptest_config(Config { rng_seed: RngSeed::Fixed(0), ..Config::with_cases(20_000) })]

    #[test]
    fn each_row_runs_or_is_named_or_stops_the_sheet(
        lines in proptest::collection::vec(proptest::sample::select(&LINES[..]), 2..8),
    ) {
        let rows = Vec::from_iter((1..).zip(lines));
        let text = rows.iter().map(|(row, line)| line.replace('*', &format!("{row}")) + "\n");
        let text = String::from_iter(text);
        let Flags { columns } = Flags::parse_from("batch --worker seq --task run".split(' '));
        let read = super::read(text.as_bytes(), &columns, &PARAMS.map(Into::into)).unwrap();
        let Ok(sheet) = read else { return Ok(()) };
        let skipped = [sheet.comments, sheet.titles, sheet.sections].concat();
        let is_named = |row: usize| skipped.iter().any(|it| it.0 == row);
        for &(row, _) in rows.iter().filter(|it| it.1.contains('*')) {
            let label = rows[..row].iter().rfind(|it| it.1.starts_with('['));
            let is_told = is_named(row) || label.is_some_and(|it| is_named(it.0));
            assert!(is_told || sheet.rows.iter().any(|it| it.number == row), "row {row} of\n{text}");
        }
    }
}
