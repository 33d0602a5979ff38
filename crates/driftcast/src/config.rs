//! The `--config` file. Its keys become the defaults of the flags and arguments of the same name,
//! so a flag is declared once, and a file is checked by the same parsers as the command line.

use std::ffi::OsString;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::builder::ValueParser;
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Args, Command, FromArgMatches, ValueHint};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::secrets::without_secrets;

/// Far above any real file; it stops `--config /dev/zero` or a bundle given by mistake.
const MAX_CONFIG_BYTES: u64 = 1_000_000;

/// One key of the file, with its values as they would be typed after the flag.
struct Setting {
    key: String,
    values: Vec<OsString>,
}

/// Lets a daemon read its settings again. It holds the function that describes the whole command line.
#[derive(Clone, Copy)]
pub struct Rereader(pub fn() -> Command);

impl Rereader {
    /// The arguments of the command that is running, with what its `--config` file says now.
    pub fn read<T: FromArgMatches>(self) -> Result<T> {
        self.read_from(std::env::args_os().collect())
    }

    /// As [`Self::read`], for any command line.
    pub fn read_from<T: FromArgMatches>(self, args: Vec<OsString>) -> Result<T> {
        let parse = || {
            let all = apply(self.0(), &args)?.try_get_matches_from(args)?;
            let own = std::iter::successors(Some(&all), |matches| Some(matches.subcommand()?.1)).last();
            anyhow::Ok(T::from_arg_matches(own.unwrap_or(&all))?)
        };
        parse().map_err(|error| anyhow!(without_secrets(&format!("{error:#}"))))
    }

    /// What the file at `path` gives these flags of another command in `group`, with their defaults for the rest.
    pub fn read_others<T: Args + FromArgMatches>(self, group: &str, path: &Path) -> Result<T> {
        let (all, own) = (self.0(), T::augment_args(Command::new("")));
        let settings = read_for(path, &all, all.find_subcommand(group))?;
        let typed = lenient(own.clone()).try_get_matches_from([""])?;
        Ok(T::from_arg_matches(&with_defaults(own, &typed, &settings).try_get_matches_from([""])?)?)
    }
}

/// Returns `command` with the defaults that the `--config` file in `args`, if any, gives it.
///
/// One file serves a whole group (`device ...` or `issuer ...`): a key is refused only if no
/// command of the group has it.
pub fn apply(command: Command, args: &[OsString]) -> Result<Command> {
    // A command line that does not parse is reported by the real parse, which follows.
    let Ok(typed) = lenient(command.clone()).try_get_matches_from(args) else {
        return Ok(command);
    };
    let (Some(path), Some(group)) = (
        typed.get_one::<OsString>("config").map(Path::new),
        typed.subcommand_name().and_then(|name| command.find_subcommand(name)),
    ) else {
        return Ok(command);
    };
    // Two commands may use one name differently, and the one that was typed decides.
    let verb = typed.subcommand().and_then(|(_, typed)| group.find_subcommand(typed.subcommand_name()?));
    let settings = read_for(path, &command, verb.into_iter().chain([group]))?;
    Ok(with_defaults(command, &typed, &settings))
}

/// Reads a file whose keys are the flags of `all` itself, and those of `commands` and their subcommands.
fn read_for<'a>(
    path: &Path,
    all: &'a Command,
    commands: impl IntoIterator<Item = &'a Command>,
) -> Result<Vec<Setting>> {
    let mut known: Vec<&Arg> = all.get_arguments().filter(|arg| name(arg) != "config").collect();
    commands.into_iter().for_each(|command| collect_args(command, &mut known));
    read(path, &known).with_context(|| format!("config {}", path.display()))
}

/// The same grammar, with nothing required and no value checked.
pub fn lenient(command: Command) -> Command {
    command
        .arg_required_else_help(false)
        .mut_args(|arg| match arg.get_action().takes_values() {
            true => arg.required(false).value_parser(ValueParser::os_string()),
            false => arg.required(false),
        })
        .mut_subcommands(lenient)
}

fn collect_args<'a>(command: &'a Command, known: &mut Vec<&'a Arg>) {
    known.extend(command.get_arguments());
    command.get_subcommands().for_each(|sub| collect_args(sub, known));
}

fn name(arg: &Arg) -> String {
    arg.get_long().map_or_else(|| arg.get_id().as_str().replace('_', "-"), str::to_owned)
}

fn read(path: &Path, known: &[&Arg]) -> Result<Vec<Setting>> {
    // The parser would keep Windows line ends inside a string that spans lines.
    let text = crate::files::read_text(path, MAX_CONFIG_BYTES)?.replace("\r\n", "\n");
    let table = DeTable::parse(&text)?;
    let folder = path.parent().unwrap_or(Path::new(""));
    let setting = |(key, value): (&Spanned<_>, &Spanned<DeValue>)| {
        let line = text[..key.span().start].matches('\n').count() + 1;
        let key = format!("{}", key.get_ref());
        find(known, &key)
            .and_then(|arg| {
                Ok(Setting { key: name(arg), values: values_if_meant(arg, known, value.get_ref(), folder)? })
            })
            .with_context(|| format!("line {line}, `{key}`"))
    };
    table.get_ref().iter().map(setting).collect()
}

/// A flag's former name is still a key.
fn find<'a>(known: &[&'a Arg], key: &str) -> Result<&'a Arg> {
    let renamed = || known.iter().find(|arg| arg.get_all_aliases().is_some_and(|names| names.contains(&key)));
    known.iter().find(|arg| name(arg) == key).or_else(renamed).copied().ok_or_else(|| {
        let mut names: Vec<_> = known.iter().map(|arg| name(arg)).collect();
        names.sort();
        names.dedup();
        anyhow!("unknown key; the keys are {}", names.join(", "))
    })
}

/// No values, if they are for another command that has a different use for the key: `trust` is a file to `issuer join`,
/// and a version to `issuer revoke`.
fn values_if_meant(arg: &Arg, known: &[&Arg], value: &DeValue, folder: &Path) -> Result<Vec<OsString>> {
    values(arg, value, folder).or_else(|error| {
        let mut others =
            known.iter().filter(|it| name(it) == name(arg) && it.get_value_names() != arg.get_value_names());
        if others.any(|other| values(other, value, folder).is_ok()) { Ok(Vec::new()) } else { Err(error) }
    })
}

fn values(arg: &Arg, value: &DeValue, folder: &Path) -> Result<Vec<OsString>> {
    match value {
        DeValue::Array(items) => {
            ensure!(matches!(arg.get_action(), ArgAction::Append), "takes one value, not a list");
            items.iter().map(|item| scalar(arg, item.get_ref(), folder)).collect()
        }
        _ => Ok(vec![scalar(arg, value, folder)?]),
    }
}

fn scalar(arg: &Arg, value: &DeValue, folder: &Path) -> Result<OsString> {
    let text = match value {
        DeValue::Boolean(flag) => flag.to_string(),
        _ if !arg.get_action().takes_values() => bail!("must be true or false"),
        DeValue::String(text) => text.to_string(),
        DeValue::Integer(number) => i128::from_str_radix(number.as_str(), number.radix())?.to_string(),
        DeValue::Float(number) => number.to_string(),
        other => bail!("must be a string or a number, not a {}", other.type_str()),
    };
    if arg.get_action().takes_values() {
        check(arg, &text)?;
    }
    // A service's working directory is arbitrary, so a relative path starts at the file's folder.
    let whole = || Ok::<_, anyhow::Error>(std::path::absolute(folder.join("."))?.display().to_string());
    let form = arg.get_value_names().and_then(<[_]>::first).map(|form| form.as_str());
    Ok(match (arg.get_value_hint(), form, text.split_once("://")) {
        // A key may be a file or a token.
        _ if text.starts_with("pkcs11:") => text.into(),
        (ValueHint::AnyPath | ValueHint::FilePath | ValueHint::DirPath, ..) => folder.join(text).into(),
        // Any of a command's words may be a path, so it runs in that folder.
        (_, Some("CLASS=COMMAND"), _) => format!("{}\0{text}", whole()?).into(),
        (_, Some("LINK"), Some(("unix" | "serial", rest))) if !rest.starts_with('/') => {
            format!("{}\0{text}", whole()?).into()
        }
        // Its options may name files.
        (_, Some("LINK"), Some(("http" | "https", _))) => format!("{}\0{text}", whole()?).into(),
        (_, Some("PLACE"), None) if !text.is_empty() => folder.join(text).into(),
        _ => text.into(),
    })
}

/// Fails unless `arg` can have the value `text`.
fn check(arg: &Arg, text: &str) -> Result<()> {
    let alone = Arg::new(name(arg)).value_parser(arg.get_value_parser().clone());
    let Err(error) = Command::new("").arg(alone).try_get_matches_from(["", "--", text]) else { return Ok(()) };
    match std::error::Error::source(&error) {
        Some(cause) => bail!("invalid value {text:?}: {cause}"),
        None => bail!("invalid value {text:?}: {}", error.kind()),
    }
}

/// How many arguments the file may put before those that were `typed`. It puts none if those are all that is required,
/// and the last of them could not be an optional one: `rollback ISSUER CLASS` is not `rollback CLASS VERSION`.
fn missing_positionals(command: &Command, typed: &ArgMatches) -> usize {
    let value = |arg: &Arg| typed.get_raw(arg.get_id().as_str())?.next_back();
    let last = command.get_positionals().filter_map(value).last();
    let missing = Vec::from_iter(command.get_positionals().filter(|arg| value(arg).is_none()));
    let can_be_filled =
        |arg: &&Arg| arg.is_required_set() || last.is_none_or(|it| check(arg, &it.to_string_lossy()).is_ok());
    if missing.iter().any(can_be_filled) { missing.len() } else { 0 }
}

fn with_defaults(command: Command, typed: &ArgMatches, settings: &[Setting]) -> Command {
    let mut missing_positionals = missing_positionals(&command, typed);
    let is_typed = |arg: &&Arg| typed.value_source(arg.get_id().as_str()) == Some(ValueSource::CommandLine);
    let is_overruled = |arg: &&Arg| command.get_arg_conflicts_with(arg).iter().any(is_typed);
    let overruled: Vec<_> = command.get_arguments().filter(is_overruled).map(name).collect();
    let command = command.mut_args(|arg| {
        let Some(setting) = settings.iter().find(|it| it.key == name(&arg) && !overruled.contains(&it.key)) else {
            return arg;
        };
        if setting.values.is_empty() || (arg.is_positional() && missing_positionals == 0) {
            return arg;
        }
        // As a flag it leaves its place, so the arguments that were typed fill the later ones.
        missing_positionals -= usize::from(arg.is_positional());
        arg.long(&setting.key).required(false).default_values(&setting.values).hide_default_value(true)
    });
    match typed.subcommand() {
        Some((sub, typed)) => command.mut_subcommand(sub, |sub| with_defaults(sub, typed, settings)),
        None => command,
    }
}
