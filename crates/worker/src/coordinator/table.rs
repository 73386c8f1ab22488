//! Which workers have a claim to which names.
//!
//! A restart inserts every key of the fleet, and a tree would miss the cache several times for each.
//! Names are keyed hashes, so their first bits share them evenly among short lists.

use sealrun_protocol::KeyName;

/// A name, and a worker's number.
pub type Row = (KeyName, u32);

#[derive(Default)]
pub struct Table {
    /// Each is in no order, and may repeat a row until it is full.
    lists: Vec<Vec<Row>>,
}

impl Table {
    pub fn insert(&mut self, row: Row) {
        self.lists.resize_with(1 << u16::BITS, Vec::new);
        let list = &mut self.lists[index(row.0)];
        if list.len() == list.capacity() {
            tidy(list);
            list.reserve_exact(list.len() / 2 + 4);
        }
        list.push(row);
    }

    pub fn remove(&mut self, row: Row) {
        if let Some(list) = self.lists.get_mut(index(row.0)) {
            list.retain(|&it| it != row);
        }
    }

    /// In no order, and perhaps more than once.
    pub fn names(&self) -> impl Iterator<Item = KeyName> {
        self.lists.iter().flatten().map(|row| row.0)
    }

    /// In order.
    pub fn rows_of(&self, name: KeyName) -> Vec<Row> {
        let list = self.lists.get(index(name)).into_iter().flatten();
        in_order(list.filter(|it| it.0 == name))
    }

    /// In order.
    pub fn rows_after(&self, name: Option<KeyName>) -> impl Iterator<Item = Row> {
        let lists = self.lists.iter().skip(name.map_or(0, index)).filter(|it| !it.is_empty());
        lists.flat_map(move |list| in_order(list.iter().filter(|it| Some(it.0) > name)))
    }
}

fn index(name: KeyName) -> usize {
    u16::from_be_bytes([name.0[0], name.0[1]]).into()
}

fn in_order<'a>(rows: impl Iterator<Item = &'a Row>) -> Vec<Row> {
    let mut rows = rows.copied().collect();
    tidy(&mut rows);
    rows
}

fn tidy(rows: &mut Vec<Row>) {
    rows.sort_by_key(|&(name, worker)| (u128::from_be_bytes(name.0), worker));
    rows.dedup();
}

#[cfg(test)]
mod tests {
    use super::*;
    use sealrun_protocol::Rng;
    use std::collections::BTreeSet;

    #[test]
    fn it_agrees_with_a_set_and_repeats_take_no_room() {
        let (mut rng, mut table, mut set) = (Rng::seeded(1), Table::default(), BTreeSet::new());
        for _ in 0..5000 {
            let mut name = KeyName([0xff - rng.below(2) as u8; 16]);
            name.0[15] = rng.below(8) as u8;
            let row = (name, rng.below(2) as u32);
            match rng.below(100) {
                0 => (table.remove(row), set.remove(&row)),
                _ => (table.insert(row), set.insert(row)),
            };
            assert!(table.rows_of(name).iter().eq(set.iter().filter(|it| it.0 == name)));
            assert!(table.rows_after(Some(name)).eq(set.iter().copied().filter(|it| it.0 > name)));
        }
        assert!(table.lists.iter().all(|list| list.len() <= 32));
    }
}
