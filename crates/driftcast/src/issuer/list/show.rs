//! `list export` and `list log`.

use std::io::{BufWriter, Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use clap::Args;
use driftcast_core::ClassName;
use driftcast_issuer::Paths;
use driftcast_issuer::lists::{Change, Doubt, Id, List, Logged};

use crate::device::has_marker;
use crate::issuer::{IssuerDir, Reach, date};

/// Gives `print` the whole log, and fails afterwards if that may lack a change.
fn with_list(reach: &Reach, class: &ClassName, print: impl FnOnce(&List, &mut dyn Write) -> Result<()>) -> Result<()> {
    reach.with_reader(|issuer| {
        let (list, mut out) = (issuer.list(class)?, BufWriter::new(stdout().lock()));
        list.download()?;
        let doubt = super::lasting_doubt(&list)?;
        print(&list, &mut out)?;
        out.flush()?;
        match doubt {
            Some(doubt @ Doubt::Lost) => bail!("the output is not the whole of {class}, since {doubt}"),
            Some(doubt) => eprintln!("warning: the output may not be the whole of {class}, since {doubt}"),
            None => {}
        }
        Ok(())
    })
}

#[derive(Debug, Args)]
pub struct IssuerExportArgs {
    /// On an issuer: print only the list's state, for `list remove --if-match`; read it before the ids
    #[arg(long)]
    state: bool,

    /// While the bucket is out, go by what this machine last saw of it
    #[arg(long = "without-bucket", alias = "without-store")]
    without_store: bool,
}

impl IssuerExportArgs {
    /// Whether `dir` is to be read as an issuer's.
    pub fn is_for(&self, dir: &Path) -> bool {
        self.state || self.without_store || (!has_marker(dir) && Paths::beside(dir).keys().exists())
    }

    pub fn run(self, issuer: PathBuf, class: &ClassName) -> Result<()> {
        let reach = Reach { place: IssuerDir { issuer }, without_store: self.without_store };
        with_list(&reach, class, |list, out| match self.state {
            true => Ok(writeln!(out, "{}", list.seen().to_tag(class))?),
            false => Ok(list.ids().iter().try_for_each(|id| writeln!(out, "{id}"))?),
        })
    }
}

#[derive(Debug, Args)]
pub struct LogArgs {
    #[command(flatten)]
    reach: Reach,

    /// The list
    class: ClassName,

    /// Show only the changes of this id
    id: Option<Id>,

    /// Print one JSON object for each change, for programs
    #[arg(long)]
    json: bool,
}

impl LogArgs {
    pub fn run(self) -> Result<()> {
        with_list(&self.reach, &self.class, |list, out| {
            for Logged { unix_ms, machine, change: Change { order, ids } } in list.history(self.id.as_ref()) {
                let (verb, pace) = (if order.removes.is_some() { "remove" } else { "add" }, order.pace.to_string());
                let (time, service) = (date(unix_ms), order.service.escape_debug().to_string());
                for id in ids {
                    if self.json {
                        let line = serde_json::json!({
                            "unix_ms": unix_ms, "machine": machine, "service": order.service,
                            "change": verb, "pace": pace, "id": id,
                        });
                        writeln!(out, "{line}")?;
                    } else {
                        writeln!(out, "{time}  {machine}  {service:16}  {verb:6}  {pace:7}  {id}")?;
                    }
                }
            }
            Ok(())
        })
    }
}
