//! The form in which thousands of sources fit in one request.
//!
//! What a group shares is written once, each job has only its short ID, and the paths are deflated.

use super::{MAX_SOURCES, Permit, SHORT_ID_BYTES, Source, Voucher, groups};
use crate::{Address, JobId, codec, job::Params};
use minicbor::{Decode, Decoder, Encode, Encoder, data::Type};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};

/// Of all parameters and paths, before they are deflated.
pub const MAX_PATHS_BYTES: usize = 1 << 20;
const LEVEL: u8 = 6;

#[derive(Encode, Decode)]
#[cbor(map)]
struct Packed {
    #[n(0)]
    groups: Vec<Group>,
    /// The files of each source.
    #[cbor(n(1), with = "minicbor::bytes")]
    files: Vec<u8>,
}

#[derive(Encode, Decode)]
struct Group {
    #[n(0)]
    worker: Address,
    #[cbor(n(1), with = "minicbor::bytes")]
    jobs: Vec<u8>,
    #[n(2)]
    permit: Option<Permit>,
    #[n(3)]
    due_ms: Option<u64>,
    #[n(4)]
    voucher: Option<Voucher>,
}

pub fn encode<C, W: minicbor::encode::Write>(
    sources: &Option<Vec<Source>>,
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), minicbor::encode::Error<W::Error>> {
    match sources.as_deref() {
        Some(all @ [first, ..]) if first.job.is_short() => encoder.encode(Packed::of(all))?.ok(),
        _ => encoder.encode(sources)?.ok(),
    }
}

pub fn decode<C>(
    decoder: &mut Decoder<'_>,
    _: &mut C,
) -> Result<Option<Vec<Source>>, minicbor::decode::Error> {
    let sources = match decoder.datatype()? {
        Type::Null => return decoder.null().map(|()| None),
        Type::Map => decoder.decode::<Packed>()?.sources(),
        _ => Some(decoder.decode::<Vec<Source>>()?)
            .filter(|all| !all.iter().any(|it| it.job.is_short())),
    };
    sources.map(Some).ok_or_else(|| minicbor::decode::Error::message("the sources are malformed"))
}

impl Packed {
    fn of(sources: &[Source]) -> Self {
        let group = |all: &[Source]| {
            let Source { worker, permit, due_ms, voucher, .. } = all[0];
            let jobs = all.iter().flat_map(|it| &it.job.0[..SHORT_ID_BYTES]).copied().collect();
            Group { worker, jobs, permit, due_ms, voucher }
        };
        let files = codec::encode(&Vec::from_iter(sources.iter().map(|it| &it.files)));
        Self { groups: groups(sources).map(group).collect(), files: compress_to_vec(&files, LEVEL) }
    }

    fn sources(self) -> Option<Vec<Source>> {
        let files = decompress_to_vec_with_limit(&self.files, MAX_PATHS_BYTES).ok()?;
        let mut files = codec::decode::<Vec<Params>>(&files).ok()?.into_iter();
        (files.len() <= MAX_SOURCES).then_some(())?;
        let mut sources = Vec::with_capacity(files.len());
        for &Group { worker, ref jobs, permit, due_ms, voucher } in &self.groups {
            for short in jobs.as_chunks::<SHORT_ID_BYTES>().0 {
                let (mut job, files) = (JobId::default(), files.next()?);
                job.0[..SHORT_ID_BYTES].copy_from_slice(short);
                sources.push(Source { worker, job, files, permit, due_ms, voucher });
            }
        }
        // Only a group's first permit is checked, so the groups must be cut as a reader cuts them.
        let lengths = groups(&sources).map(|it| it.len() * SHORT_ID_BYTES);
        let is_sound = lengths.eq(self.groups.iter().map(|it| it.jobs.len())) && files.len() == 0;
        is_sound.then_some(sources)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Hash, Identity, Rng,
        limits::MAX_REQUEST_BYTES,
        source::{Terms, groups_mut, tree},
    };

    #[test]
    fn ten_thousand_fit_and_each_is_permitted_alone() {
        let mut rng = Rng::seeded(1);
        let (user, borrower) = (Identity::generate(&mut rng), Address([9; 32]));
        let mut sources = Vec::from_iter((0..MAX_SOURCES).map(|at| {
            let files = [(format!("bams.{at:04}"), format!("aligned/plate7-S{at}.sorted.bam"))];
            Source::new(Address([(at / 1000) as u8; 32]), JobId(rng.bytes()).short(), files.into())
        }));
        for group in groups_mut(&mut sources) {
            let permit = Permit::new(&user, Terms::of(group, borrower), 7);
            let voucher = Voucher::new(&user, group, borrower);
            let (_, paths) = tree(group.iter().map(|it| Hash(it.job.0)));
            let terms = Terms { lender: group[5].worker, job: group[5].job, borrower };
            assert!(permit.allows(terms.along(&paths[5])));
            assert!(
                !permit.allows(Terms { job: JobId([1; 32]).short(), ..terms }.along(&paths[5]))
            );
            group.iter_mut().for_each(|it| (it.permit, it.voucher) = (Some(permit), Some(voucher)));
        }
        assert!(codec::encoded_len(&Packed::of(&sources)) < MAX_REQUEST_BYTES - (8 << 10));
        assert_eq!(Packed::of(&sources).sources(), Some(sources));
    }

    #[test]
    fn a_group_that_is_cut_elsewhere_is_refused() {
        let source = |byte| Source::new(Address([1; 32]), JobId([byte; 32]).short(), [].into());
        let mut packed = Packed::of(&[source(1), source(2)]);
        packed.groups =
            [1, 2].into_iter().flat_map(|it| Packed::of(&[source(it)]).groups).collect();
        assert_eq!(packed.sources(), None);
    }
}
