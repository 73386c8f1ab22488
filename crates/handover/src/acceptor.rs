//! A mirror's part in the handovers of one log.

use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, Identity,
    handover::{
        Ballot, Chain, Consent, Holding, MAX_SEATS, Offer, Promise, Receipt, Reply, Request, Tenure,
    },
    policy::Seat,
};

/// A set that has had more proposed takes no left item.
const MAX_PROPOSED: usize = 8;

/// It is stored whole, outlives the log, and must be synced before any reply is sent.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Acceptor {
    #[n(0)]
    chain: Chain,
    /// The rest are about the chain's newest set.
    #[n(1)]
    promised: Option<Ballot>,
    #[n(2)]
    signed: Option<(Ballot, Offer)>,
    #[n(3)]
    is_filled: bool,
    #[n(4)]
    proposed: Option<Vec<Vec<Address>>>,
}

/// What the mirror knows as it answers.
pub struct Asked<'a> {
    pub mirror: &'a Identity,
    /// Who is known to have sent the request.
    pub sender: Address,
    /// The members that the sender of a seal will offer, if it has said.
    pub target: Option<&'a [Address]>,
    pub holding: Holding,
    /// Whether the relay lists this mirror, or ever has. One that has been lost since it was
    /// offered must still pass, or its offer could be neither signed nor dropped.
    pub is_in_pool: &'a dyn Fn(&Seat) -> bool,
}

impl Acceptor {
    /// What a mirror holds once it has learnt this worker's chain, or `None` if that changes nothing.
    pub fn learn(held: Option<&Self>, worker: Address, chain: &Chain) -> Option<Self> {
        if held.is_some_and(|it| !chain.replaces(&it.chain)) || !chain.is_genuine(worker) {
            return None;
        }
        let chain = chain.clone();
        Some(match held.filter(|it| it.tenure().set == chain.newest().id) {
            Some(same) => Self { chain, ..same.clone() },
            None => Self { chain, promised: None, signed: None, is_filled: false, proposed: None },
        })
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn tenure(&self) -> Tenure {
        let (set, handovers) = (self.chain.newest().id, self.chain.handovers());
        Tenure { set, sealed: self.promised, handovers }
    }

    /// The members of the last set that it has signed for.
    pub fn signed_for(&self) -> Vec<Address> {
        self.signed.iter().flat_map(|(_, offer)| offer.set.addresses()).collect()
    }

    /// Each set that may be filled on one of this member's promises, and so without what it gets from
    /// now on. `None` if any is unknown, or nothing is sealed. A newcomer that knows of the seal has none.
    pub fn proposed(&self) -> Option<&[Vec<Address>]> {
        self.proposed.as_deref()
    }

    /// Whether the mirror must keep its copy, as a member or for a handover that is undecided.
    pub fn needs_copy(&self, mirror: Address) -> bool {
        self.is_filled || self.proposed.is_some() || self.chain.newest().names(mirror)
    }

    /// The request's chain must have been learnt. A fill comes here only once the mirror has copied
    /// all that it can of what is asked.
    pub fn handle(&mut self, request: &Request, asked: &Asked) -> Reply {
        let set = self.chain.newest();
        let about = match request {
            Request::Sign(id, ..) => Some(*id),
            _ => request.chain().map(|chain| chain.newest().id),
        };
        if about < Some(set.id) {
            return Reply::Chain(self.chain.clone());
        }
        let may_propose = asked.sender == self.chain.worker() || set.names(asked.sender);
        let is_member = set.names(asked.mirror.address());
        match request {
            _ if about > Some(set.id) => Reply::Refused,
            Request::Ask | Request::Learn(_) => Reply::Learnt(set.id),
            _ if !may_propose => Reply::Refused,
            Request::Fill(_, _, fill) if !asked.holding.meets(fill) => Reply::Busy,
            Request::Fill(_, ballot, _) => {
                self.is_filled = true;
                Reply::Receipt(*ballot, Receipt::new(asked.mirror, &self.chain, asked.holding.boot))
            }
            Request::Seal(..) if !is_member => {
                let is_named = asked.target.is_some_and(|it| it.contains(&asked.mirror.address()));
                if is_named && !asked.holding.is_lost() {
                    self.proposed = Some(Vec::new());
                }
                Reply::Refused
            }
            _ if !is_member => Reply::Refused,
            Request::Seal(_, ballot) | Request::Sign(_, ballot, _)
                if let Some(higher) = self.promised.filter(|promised| promised > ballot) =>
            {
                Reply::Outbid(*ballot, higher)
            }
            Request::Seal(_, ballot) => {
                self.promise(*ballot, asked.target);
                let signed = self.signed.clone();
                Reply::Promise(*ballot, Promise { holding: asked.holding, signed })
            }
            Request::Sign(_, ballot, offer) => self.sign(*ballot, offer, asked),
        }
    }

    fn promise(&mut self, ballot: Ballot, target: Option<&[Address]>) {
        match self.promised.replace(ballot) {
            Some(same) if same == ballot => return,
            Some(_) => {}
            None => self.proposed = Some(Vec::new()),
        }
        match (&mut self.proposed, target.filter(|it| it.len() <= MAX_SEATS)) {
            (Some(all), Some(new)) if all.iter().any(|it| it == new) => {}
            (Some(all), Some(new)) if all.len() < MAX_PROPOSED => all.push(new.to_vec()),
            _ => self.proposed = None,
        }
    }

    fn sign(&mut self, ballot: Ballot, offer: &Offer, asked: &Asked) -> Reply {
        let is_known =
            |seat: &Seat| self.chain.newest().seats.contains(seat) || (asked.is_in_pool)(seat);
        let is_trusted = offer.endorsement.is_some()
            || self.signed.as_ref().is_some_and(|(_, earlier)| earlier.set == offer.set)
            || offer.set.seats.iter().all(is_known);
        if !is_trusted || !self.chain.admits(offer) {
            return Reply::Refused;
        }
        self.promise(ballot, None);
        self.signed = Some((ballot, offer.clone()));
        let consent = Consent::new(asked.mirror, &self.chain, ballot, &offer.set);
        Reply::Consent(ballot, asked.holding.boot, consent)
    }
}
