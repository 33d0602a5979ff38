//! The shares that revocations have before any routine data has one. `journal/beam-revocations-first.md` has the figures.
//!
//! What can arrive in ten minutes goes before what cannot, in the order of its [`Claim`], and the cheapest first.

use super::shares::{self, LEAST_URGENT, MOST_MIN_SHARES, Need, Wish};

/// This part of a large need's minimum share brings it in ten minutes to a listener who loses nothing.
const LOSSLESS_PART: f64 = 0.7;
/// Beyond that, needs take this part of what is left of the beam until weaker ones have had their turn.
const FIRST_PART: f64 = LEAST_URGENT[1];
/// Margins take this much of the beam before earlier roots have their turn, which leaves room for a short chain.
const MOST_BEFORE_ROOTS: f64 = 0.85;
/// Why some bytes go before routine data. The strongest claim is the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// They are a revocation's own.
    Own(Age),
    /// Some listeners need them to take a revocation, and others do not: a checkpoint, or other steps of its class.
    OnTheWay(Age),
    /// They are roots from before a revocation, which few listeners lack.
    EarlierRoots(Age),
}

/// The age of a revocation that is news.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Age {
    /// It is within its promised time.
    Young,
    /// A listener's ten minutes may begin at any time, so it still has a claim, to less of the beam.
    Recent,
}

/// What the claims among `needs` give each of `count` items.
pub fn shares(needs: &[Need], count: usize) -> Vec<f64> {
    let mut order = Vec::from_iter(needs);
    order.sort_by(|a, b| b.group.is_typical.cmp(&a.group.is_typical).then(a.min_share().total_cmp(&b.min_share())));
    let mut given = Given { shares: vec![0.0; count], to_young: 0.0 };
    let admit = |given: &mut Given, claim: fn(Age) -> Claim| {
        [Age::Young, Age::Recent]
            .map(|age| given.admit(order.iter().copied().filter(|it| it.group.claim == Some(claim(age))), age))
    };
    let (own, on_the_way) = (admit(&mut given, Claim::Own), admit(&mut given, Claim::OnTheWay));
    own.iter().chain(&on_the_way).for_each(|rank| given.raise_to(&rank.timely, rank.age, MOST_BEFORE_ROOTS));
    let roots = admit(&mut given, Claim::EarlierRoots);
    for ranks in [&own, &on_the_way, &roots] {
        ranks.iter().for_each(|rank| given.raise(&rank.timely, rank.age, 1.0));
        ranks.iter().for_each(|rank| given.raise(&rank.late, rank.age, FIRST_PART));
    }
    for rank in own.iter().chain(&on_the_way).filter(|rank| !rank.late.is_empty()) {
        // What is late anyway also leaves room for old revocations, and for listeners who are further behind than most.
        let others = order.iter().copied().filter(|it| it.group.leads_to_revocation && it.can_have_min_share());
        let others = given.admit(others, rank.age);
        given.raise(&others.timely, rank.age, 1.0);
        given.raise(&rank.late, rank.age, 1.0);
    }
    given.shares
}

/// Whether each claim among `needs` can arrive in ten minutes.
pub fn all_fit(needs: &[Need], count: usize) -> bool {
    let shares = shares(needs, count);
    needs.iter().all(|need| need.group.claim.is_none() || shares[need.item] >= LOSSLESS_PART * need.min_share())
}

/// The minimum shares of the needs with one claim.
struct Rank {
    age: Age,
    /// These can arrive in ten minutes.
    timely: Wish,
    /// These cannot, though most listeners lack them for a pressing revocation.
    late: Wish,
}

struct Given {
    shares: Vec<f64>,
    /// How much of them young revocations have.
    to_young: f64,
}

impl Given {
    /// Gives each need in turn what brings it without loss, if there is room, and then the first part of their margins.
    fn admit<'a>(&mut self, needs: impl Iterator<Item = &'a Need>, age: Age) -> Rank {
        let mut rank = Rank { age, timely: Wish::new(), late: Wish::new() };
        for need in needs {
            let share = self.shares[need.item].max(LOSSLESS_PART * need.min_share());
            let more = share - self.shares[need.item];
            if more <= self.room(age) {
                self.shares[need.item] = share;
                self.count(more, age);
                shares::wish_for(&mut rank.timely, need.item, need.min_share());
            } else if need.group.is_typical && need.group.is_pressing {
                shares::wish_for(&mut rank.late, need.item, need.min_share());
            }
        }
        self.raise(&rank.timely, age, FIRST_PART);
        rank
    }

    /// Raises the shares towards `wish`, as far as this `part` of what other items leave.
    fn raise(&mut self, wish: &Wish, age: Age, part: f64) {
        let others = shares::total(&self.shares) - wish.keys().map(|item| self.shares[*item]).sum::<f64>();
        self.raise_to(wish, age, others + part * (1.0 - others));
    }

    /// Raises the shares towards `wish`, until all of them together reach `limit`.
    fn raise_to(&mut self, wish: &Wish, age: Age, limit: f64) {
        let total = shares::total(&self.shares);
        let limit = limit.min(total + self.room(age));
        shares::raise(&mut self.shares, wish, limit);
        self.count(shares::total(&self.shares) - total, age);
    }

    /// How much more revocations of this age may take.
    fn room(&self, age: Age) -> f64 {
        let most = match age {
            Age::Young => MOST_MIN_SHARES,
            Age::Recent => MOST_MIN_SHARES.min(self.to_young + LEAST_URGENT[1]),
        };
        (most - shares::total(&self.shares)).max(0.0)
    }

    fn count(&mut self, more: f64, age: Age) {
        self.to_young += if age == Age::Young { more } else { 0.0 };
    }
}
