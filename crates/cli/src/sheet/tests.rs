use super::{Problem, Row};

const CLEAN: &str = "worker,task,key,sample\nseq,run,A1,Zoë\nseq,run,,\"a,b\"\n";

fn read(bytes: &[u8]) -> Result<Vec<Row>, Vec<Problem>> {
    super::read(bytes, &[])
}

/// What decides the jobs: everything but row numbers and the spelling of headings.
fn jobs(bytes: &[u8]) -> Vec<Row> {
    let plain = |row: Row| Row {
        number: 0,
        params: row.params.into_iter().map(|(name, value)| (name.to_lowercase(), value)).collect(),
        ..row
    };
    read(bytes).unwrap().into_iter().map(plain).collect()
}

fn problems(bytes: &[u8]) -> Vec<String> {
    read(bytes).unwrap_err().iter().map(Problem::to_string).collect()
}

#[test]
fn a_clean_sheet_gives_its_cells() {
    let row = |number, key: Option<&str>, sample: &str| Row {
        number,
        worker: "seq".into(),
        task: "run".into(),
        key: key.map(Into::into),
        params: vec![("sample".into(), sample.into())],
    };
    assert_eq!(read(CLEAN.as_bytes()), Ok(vec![row(2, Some("A1"), "Zoë"), row(3, None, "a,b")]));
}

#[test]
fn saved_forms_give_the_same_jobs() {
    let utf16 = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    let forms = [
        format!("\u{feff}{CLEAN}").into_bytes(),
        CLEAN.replace('\n', "\r\n").into_bytes(),
        CLEAN.replace('\n', "\r").into_bytes(),
        CLEAN.trim_end().into(),
        format!("Plate 7, Monday\n\n{CLEAN},,,\n\n").into_bytes(),
        "sep=;\nWorker;TASK; Key ;Sample;\nseq;run;A1; Zoë\u{a0};\n;;;;\nseq;run;;a,b;\n".into(),
        utf16("\u{feff}worker\ttask\tkey\tsample\r\nseq\trun\tA1\tZoë\r\nseq\trun\t\ta,b\r\n"),
        r#"{"worker":"seq","task":"run","key":"A1","params":{"sample":"Zoë"}}

           {"worker":"seq","task":"run","key":null,"params":{"sample":"a,b","lane":null}}"#
            .into(),
    ];
    for form in forms {
        assert_eq!(jobs(&form), jobs(CLEAN.as_bytes()), "{}", String::from_utf8_lossy(&form));
    }
}

#[test]
fn problems_name_the_row_that_a_spreadsheet_shows() {
    let found = problems(b"\"Two\r\nlines\"\r\n\r\nworker,task\r\n\r\n\r\nseq,\r\nseq,run,x\r\n");
    assert!(found[0].starts_with("row 6, column task: the cell is empty"), "{found:?}");
    assert!(found[1].starts_with("row 7, column 3: \"x\" has no heading"), "{found:?}");
}

#[test]
fn what_could_be_misread_is_refused() {
    let cases: [(&[u8], &str); 10] = [
        (b"", "no row names the columns"),
        (b"worker,task\n", "it holds no jobs"),
        (b"worker,task,key,Key\nw,t,a,b\n", "row 1, column Key: the header names it twice"),
        (b"worker,task,s\nw,t,\"open\nw,t,lost\n", "row 2, column s: the cell holds a line break"),
        (b"worker,task,key,s,n\nw,t,S2,151\n", "row 2, column n: the row ends before"),
        (b"worker,task,s\nw,t,Zo\xeb\n", "row 2: this is not UTF-8"),
        (b"PK\x03\x04\x14\0", "row 1: this is not UTF-8"),
        (br#"{"worker":"w","task":"t","kye":"a"}"#, "row 1: unknown field `kye`"),
        (br#"{"worker":"w","task":"t","params":{"s":[1]}}"#, "row 1, column s: give a string"),
        (b"{\"worker\":\"w\",\"task\":\"t\"}\n{\"worker\":", "row 2: EOF"),
    ];
    for (sheet, expected) in cases {
        let found = problems(sheet);
        assert!(found[0].starts_with(expected), "{found:?}");
    }
}

#[test]
fn json_numbers_keep_their_digits() {
    let rows =
        read(br#"{"worker":"w","task":"t","key":123456789012345678901,"params":{"v":1.10}}"#);
    let row = rows.unwrap().remove(0);
    assert_eq!(row.key.as_deref(), Some("123456789012345678901"));
    assert_eq!(row.params, [("v".into(), "1.10".into())]);
}
