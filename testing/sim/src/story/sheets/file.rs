//! The same samples, as different people and programs would save them.

use crate::dice::Dice;
use serde_json::json;

const HEADINGS: [&str; 5] = ["n", "volume", "fast", "region", "mode"];

/// What its user means by one row.
#[derive(Clone)]
pub struct Sample {
    pub n: u64,
    pub has_key: bool,
    pub is_commented_out: bool,
    volume: Option<&'static str>,
    fast: Option<bool>,
    region: Option<&'static str>,
    mode: &'static str,
}

pub struct File {
    pub bytes: Vec<u8>,
    /// Those of `sealrun batch` that it needs.
    pub options: Vec<&'static str>,
}

/// A slip that must stop the whole sheet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    Value(usize, &'static str),
    MisspeltHeading,
    ShortRow,
    Totals,
    OtherCommentMark,
    KeyForOtherWork,
    CodePage,
}

impl Sample {
    pub fn new(n: u64, has_key: bool, dice: &mut Dice) -> Self {
        Self {
            n,
            has_key,
            is_commented_out: false,
            volume: dice.pick(&[None, Some("0.25"), Some("2.5"), Some("72.5")]),
            fast: dice.pick(&[None, Some(true), Some(false)]),
            region: dice.pick(&[None, Some("chr1:5, 9"), Some("Zoë; 2")]),
            mode: dice.pick(&["dna", "rna"]),
        }
    }

    /// The command that the task's program must get.
    pub fn args(&self) -> Vec<String> {
        let mut args = vec!["/assay".into(), self.n.to_string(), format!("--mode={}", self.mode)];
        args.extend((self.fast == Some(true)).then(|| "--fast".into()));
        args.extend(self.region.into_iter().flat_map(|it| ["-r".into(), it.into()]));
        args.push(self.volume.unwrap_or("1.5").into());
        args
    }

    pub fn is_large(&self) -> bool {
        self.volume == Some("72.5")
    }

    fn key(&self) -> Option<String> {
        self.has_key.then(|| format!("run7-{}", self.n))
    }

    /// Under [`HEADINGS`].
    fn cells(&self, dice: &mut Dice) -> Vec<String> {
        let volume = self.volume.map(|it| it.replace('.', dice.pick(&[".", ","])));
        let fast = self.fast.map(|it| dice.pick(&[it.to_string(), it.to_string().to_uppercase()]));
        let region = self.region.map(|it| it.to_owned() + dice.pick(&["", " ", "\u{200b}"]));
        let cells = [Some(self.n.to_string()), volume, fast, region, Some(self.mode.into())];
        cells.map(Option::unwrap_or_default).into()
    }
}

impl Flaw {
    pub const ALL: [Self; 13] = [
        Self::Value(0, "1,000"),
        Self::Value(1, "100.5"),
        Self::Value(2, "maybe"),
        Self::Value(3, "#N/A"),
        Self::Value(3, "a/b"),
        Self::Value(4, "protein"),
        Self::Value(4, ""),
        Self::MisspeltHeading,
        Self::ShortRow,
        Self::Totals,
        Self::OtherCommentMark,
        Self::KeyForOtherWork,
        Self::CodePage,
    ];
}

pub fn save(samples: &[Sample], flaw: Option<Flaw>, dice: &mut Dice) -> File {
    let (text, options) = match flaw.is_none() && dice.percent(30) {
        true => (json_lines(samples), Vec::new()),
        false => table(samples, flaw, dice),
    };
    let text = text.replace('\n', dice.pick(&["\n", "\r\n", "\r"]));
    let marked = format!("\u{feff}{text}");
    let bytes = match dice.below(3) {
        _ if flaw == Some(Flaw::CodePage) => {
            text.chars().map(|c| c.try_into().unwrap_or(b' ')).collect()
        }
        0 => marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        1 => marked.into(),
        _ => text.into(),
    };
    File { bytes, options }
}

fn json_lines(samples: &[Sample]) -> String {
    let line = |it @ &Sample { n, volume, fast, region, mode, .. }: &Sample| {
        let params =
            json!({ "mode": mode, "n": n, "volume": volume, "fast": fast, "region": region });
        let row = json!({ "worker": "lab", "task": "assay", "key": it.key(), "params": params });
        format!("{}{row}\n", if it.is_commented_out { "# " } else { "" })
    };
    samples.iter().map(line).collect()
}

/// Either one that was made for sealrun, or one that an instrument wrote.
fn table(samples: &[Sample], flaw: Option<Flaw>, dice: &mut Dice) -> (String, Vec<&'static str>) {
    let (is_foreign, separator) = (dice.percent(50), dice.pick(&[",", ";", "\t"]));
    let has_pattern = is_foreign && flaw.is_none() && samples.iter().all(|it| it.has_key);
    let row = |key: Option<String>, cells: Vec<String>, rest: [&str; 2]| {
        let key = (!has_pattern).then(|| key.unwrap_or_default());
        let rest = rest.map(String::from);
        Vec::from_iter(cells.into_iter().chain(key).chain(rest))
    };
    let (mut headings, mut options) = (HEADINGS.map(String::from), Vec::new());
    if is_foreign {
        headings[0] = "Sample_ID".into();
        headings[1] = "Volume".into();
        options.extend(["--worker=lab", "--task=assay", "--column=n=Sample ID"]);
        options.extend(has_pattern.then_some("--key=run7-{Sample_ID}"));
    }
    let (more, rest) = match is_foreign {
        true => (["Plate", "Description"], ["P1", "by hand"]),
        false => (["worker", "task"], ["lab", "assay"]),
    };
    let mut rows = vec![row(Some("key".into()), headings.into(), more)];
    for sample in samples {
        let mut cells = sample.cells(dice);
        cells[0].insert_str(0, if sample.is_commented_out { "#" } else { "" });
        rows.push(row(sample.key(), cells, rest));
    }
    let extra = |n: &str| [n, "", "", "Zoë", "dna"].map(String::from).to_vec();
    let mut last = row(Some("last".into()), extra("900"), rest);
    match flaw {
        Some(Flaw::Value(column, value)) => last[column] = value.into(),
        Some(Flaw::MisspeltHeading) => rows[0][3] = "regoin".into(),
        Some(Flaw::ShortRow) => last.truncate(5),
        Some(Flaw::Totals) => last = vec!["Total".into(), "75.25".into()],
        Some(Flaw::OtherCommentMark) => last[0].insert_str(0, "//"),
        Some(Flaw::KeyForOtherWork) => rows.push(row(Some("last".into()), extra("901"), rest)),
        Some(Flaw::CodePage) | None => {}
    }
    rows.extend(flaw.map(|_| last));
    let quote = |cell: String| if cell.contains(separator) { format!("\"{cell}\"") } else { cell };
    let line = |row: Vec<String>| Vec::from_iter(row.into_iter().map(quote)).join(separator) + "\n";
    let title = dice.pick(&["", "Plate 7\n\n", "[Header]\nDate\n\n[Reads]\n151\n\n[Data]\n"]);
    (String::from_iter([title.into()].into_iter().chain(rows.into_iter().map(line))), options)
}
