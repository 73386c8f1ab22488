//! What one machine has, and what its jobs hold.

use sealrun_protocol::Amount;

#[derive(Clone, Default)]
pub struct Ledger {
    pub total: Amount,
    /// Each size of job, with its count. There are about as many as there are tasks.
    held: Vec<(Amount, u64)>,
}

impl Ledger {
    pub fn new(total: Amount) -> Self {
        Self { total, held: Vec::new() }
    }

    pub fn used(&self) -> Amount {
        self.held.iter().map(|&(size, count)| size.times(count)).sum()
    }

    pub fn free(&self) -> Amount {
        self.total.minus(self.used())
    }

    pub fn add(&mut self, size: Amount) {
        match self.held.iter_mut().find(|it| it.0 == size) {
            Some((_, count)) => *count += 1,
            None => self.held.push((size, 1)),
        }
    }

    pub fn remove(&mut self, size: Amount) {
        self.held.retain_mut(|(held, count)| {
            *count -= u64::from(*held == size);
            *count > 0
        });
    }

    /// What other jobs can take, and keep for any time, without delaying one that waits for `needs`.
    pub fn spare_beside(&self, needs: Amount) -> Amount {
        let wanted = self.used().plus(needs);
        let lacking = wanted.minus(self.total).parts().into_iter().enumerate();
        let freed = lacking.filter(|it| it.1 > 0).map(|(part, lack)| self.freed_with(part, lack));
        self.total
            .plus(freed.fold(Amount::default(), Amount::most))
            .minus(wanted)
            .least(self.free())
    }

    /// The least that will have been given back once `lack` of this part has. The smallest jobs do not
    /// hold that much between them, so one of the others must end.
    fn freed_with(&self, part: usize, lack: u64) -> Amount {
        let (mut held, mut sum) = (self.held.clone(), Amount::default());
        held.sort_by_key(|(size, _)| size.parts()[part]);
        let others = held.into_iter().skip_while(|&(size, count)| {
            sum = sum.plus(size.times(count));
            sum.parts()[part] < lack
        });
        others.map(|(size, _)| size).reduce(Amount::least).unwrap_or_default()
    }
}
