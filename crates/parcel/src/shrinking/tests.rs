use super::*;
use sealrun_storage::fake::FakeDisk;

const FILE: &str = "1.log";
const LEN: usize = 40_000;
const CELLS: [Range<u64>; 3] = [1000..3000, 3000..3500, 30_000..34_000];

/// The disk, and what its file reads as once only the cells are left.
fn filled() -> io::Result<(FakeDisk, Vec<u8>)> {
    let (mut disk, mut bytes) = (FakeDisk::new(), Vec::from_iter((1..=251).cycle().take(LEN)));
    disk.replace(FILE, &bytes)?;
    for gap in crate::gaps(CELLS.into(), 0..LEN as u64) {
        bytes[gap.start as usize..gap.end as usize].fill(0);
    }
    Ok((disk, bytes))
}

#[test]
fn cells_are_read_written_and_erased_at_their_former_places() -> io::Result<()> {
    let (mut fake, mut expected) = filled()?;
    let mut disk = Shrinking::open(fake.clone())?;
    assert!(disk.shrink(FILE, &[&CELLS[..], &CELLS[..1]].concat())?);
    assert_eq!((fake.len(FILE)?, disk.read(FILE)?), (6540, expected.clone()));
    disk.write_at(FILE, 30_000, &[7; 20])?;
    disk.punch(FILE, 30_024..34_000)?;
    disk.punch(FILE, 0..3000)?;
    disk.sync_now()?;
    expected[30_000..30_020].fill(7);
    expected[30_024..].fill(0);
    expected[..3000].fill(0);
    fake.power_loss(0);
    let mut disk = Shrinking::open(fake.clone())?;
    assert_eq!(disk.read(FILE)?, expected);
    assert!(disk.shrink(FILE, &CELLS[1..2])?);
    expected[30_000..].fill(0);
    assert_eq!((fake.used_bytes(), disk.read(FILE)?), (524, expected));
    Ok(())
}

#[test]
fn an_erased_cell_takes_no_room_again() -> io::Result<()> {
    let (fake, _) = filled()?;
    let mut disk = Shrinking::open(fake.clone())?;
    disk.punch(FILE, 30_024..34_000)?;
    assert!(disk.shrink(FILE, &CELLS)?);
    assert_eq!(fake.used_bytes(), 2564);
    Ok(())
}

#[test]
fn a_file_stays_if_much_is_needed_or_room_is_short() -> io::Result<()> {
    let (mut fake, _) = filled()?;
    let mut disk = Shrinking::open(fake.clone())?;
    assert!(!disk.shrink(FILE, &[0..6000, 6000..12_000])?);
    fake.set_capacity(Some(LEN as u64 + 20_000));
    assert!(!disk.shrink(FILE, &CELLS)?);
    assert_eq!(fake.len(FILE)?, LEN as u64);
    Ok(())
}

#[test]
fn a_damaged_table_is_not_used() -> io::Result<()> {
    let (fake, _) = filled()?;
    Shrinking::open(fake.clone())?.shrink(FILE, &CELLS)?;
    for at in 0..HEADER_BYTES + CELLS.len() * ROW_BYTES + 4 {
        let [flipped, cut] = [(); 2].map(|()| fake.copy());
        flipped.edit(FILE, |bytes| bytes[at] ^= 1);
        cut.edit(FILE, |bytes| bytes.truncate(at * 100));
        assert!(!Shrinking::open(flipped)?.is_shrunk(FILE));
        assert!(!Shrinking::open(cut)?.is_shrunk(FILE));
    }
    Ok(())
}

#[test]
fn a_copy_that_a_crash_left_is_removed() -> io::Result<()> {
    let (mut fake, _) = filled()?;
    fake.replace(".tmpA1b2C3", b"half")?;
    assert_eq!(Shrinking::open(fake)?.list()?, [FILE]);
    Ok(())
}
