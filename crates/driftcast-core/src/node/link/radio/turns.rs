//! Which page of its inventory a device on a shared link says next.

/// Sets of pages have a bit for each.
pub struct PageTurns {
    /// A group goes through the pages together, as one device's advert stands in for the others'.
    next: u64,
    /// Those that this device has itself said in its present round. A neighbour may have stood in for it unheard.
    said: u64,
    /// Those on which a neighbour has shown newer releases, until news comes. Every other advert may have one.
    behind: u64,
    was_behind: bool,
}

impl PageTurns {
    pub fn new(first: u32) -> Self {
        Self { next: first.into(), said: 0, behind: 0, was_behind: false }
    }

    /// The page for which a neighbour's advert can stand in.
    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn pass(&mut self) {
        self.next += 1;
    }

    pub fn note_behind(&mut self, page: u64) {
        self.behind |= 1 << page;
    }

    pub fn forget_behind(&mut self) {
        self.behind = 0;
    }

    /// The page to say, of `pages`.
    pub fn take(&mut self, pages: u64) -> u64 {
        let first_of = |set: u64| (self.next..self.next + pages).map(|it| it % pages).find(|page| set >> page & 1 == 1);
        let (behind, unsaid) = (first_of(self.behind).filter(|_| !self.was_behind), first_of(!self.said));
        let page = behind.or(unsaid).unwrap_or(self.next % pages);
        self.said = if unsaid.is_some() { self.said } else { 0 } | 1 << page;
        (self.next, self.was_behind) = (page + 1, behind.is_some());
        page
    }
}
