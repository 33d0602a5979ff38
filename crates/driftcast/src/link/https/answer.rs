//! What an answer's status and headers mean, by RFC 9110.
//!
//! Nothing that the server chose is repeated but a host's name, so neither a token nor a terminal's codes reach a log.

use std::io::Write;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, bail, ensure};
use flate2::write::GzDecoder;
use headers::{Age, ContentRange, HeaderMapExt};
use hyper::body::Bytes;
use hyper::header::{CONTENT_ENCODING, CONTENT_TYPE, DATE, HeaderName, LOCATION, RETRY_AFTER};
use hyper::{Response, StatusCode, Uri};

use super::addresses::port_of;

/// No cache that obeys a mirror's own headers keeps a head for longer.
const LONGEST_AGE_S: u64 = 60;

/// The server will not give the file, as opposed to being out of order or out of reach.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);

/// The server has asked to be left alone for a while.
#[derive(Debug, thiserror::Error)]
#[error("{words}, and it asks for a pause")]
pub struct Pause {
    words: String,
    pub length: Duration,
}

/// The request may have failed for lack of the link's secret.
#[derive(Debug, thiserror::Error)]
#[error("the token or password is not sent, since the certificate had expired by the issuer's last signed time")]
pub struct Withheld;

fn text<B>(response: &Response<B>, name: HeaderName) -> Option<&str> {
    Some(response.headers().get(name)?.to_str().ok()?.trim())
}

pub fn in_words<B>(response: &Response<B>) -> String {
    let status = response.status();
    let answer = format!("the answer is {} {}", status.as_u16(), status.canonical_reason().unwrap_or_default());
    match status {
        StatusCode::UNAUTHORIZED => format!("{answer}. Check the link's token="),
        StatusCode::PROXY_AUTHENTICATION_REQUIRED => format!("{answer}. Check the proxy's user and password"),
        StatusCode::NETWORK_AUTHENTICATION_REQUIRED => format!("{answer}. A login page is in the way"),
        _ if status.is_redirection() => {
            let location = text(response, LOCATION).and_then(|to| to.parse::<Uri>().ok());
            let host = location.as_ref().and_then(Uri::host).filter(|host| host.len() <= 64).unwrap_or("another path");
            format!("{answer}, a redirect to {host}, which is not followed. A login page may be in the way")
        }
        _ => answer,
    }
}

/// What is wrong with an answer, unless it has the file or says that it is unchanged.
pub fn complaint<B>(response: &Response<B>) -> Option<anyhow::Error> {
    use StatusCode as Code;
    let words = in_words(response);
    Some(match response.status() {
        Code::OK | Code::NON_AUTHORITATIVE_INFORMATION | Code::PARTIAL_CONTENT | Code::NOT_MODIFIED => return None,
        // A code that is not known means what the first of its class does.
        status if status.is_success() && status.canonical_reason().is_none() => return None,
        Code::NOT_FOUND
        | Code::GONE
        | Code::FORBIDDEN
        | Code::RANGE_NOT_SATISFIABLE
        | Code::UNAVAILABLE_FOR_LEGAL_REASONS => Refusal(words).into(),
        _ => pause_in(response, words.clone()).map_or_else(|| anyhow!(words), Into::into),
    })
}

/// A date counts from the server's own, since the device's clock may be wrong.
pub fn pause_in<B>(response: &Response<B>, words: String) -> Option<Pause> {
    let date = |name| httpdate::parse_http_date(text(response, name)?).ok();
    let until_date = || date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok();
    let length = text(response, RETRY_AFTER)?.parse().ok().map(Duration::from_secs).or_else(until_date)?;
    Some(Pause { words, length })
}

/// Whether a cache has kept the answer for longer than a head may be kept.
pub fn is_aged<B>(response: &Response<B>) -> bool {
    response.headers().typed_get::<Age>().is_some_and(|age| age.as_secs() > LONGEST_AGE_S)
}

/// The path and query at which a redirect has the file that was `asked` for. Only the same file on the same server counts. Any
/// other could be a login page, or would let a mirror aim a device's requests at the device's own services.
pub fn moved_to<B>(response: &Response<B>, base: &Uri, asked: &str) -> Option<String> {
    let is_move =
        matches!(response.status().as_u16(), 301..=303 | 307 | 308) && !response.headers().contains_key(RETRY_AFTER);
    let to: Uri = text(response, LOCATION).filter(|to| is_move && !to.starts_with("//"))?.parse().ok()?;
    let is_same_server = to.authority().is_none_or(|it| {
        to.scheme() == base.scheme()
            && it.host().eq_ignore_ascii_case(base.host().unwrap_or_default())
            && port_of(&to) == port_of(base)
    });
    let (file, query) = asked.split_once('?').map_or((asked, None), |(file, query)| (file, Some(query)));
    let query = to.query().or(query).map(|query| format!("?{query}")).unwrap_or_default();
    (is_same_server && to.path().ends_with(&format!("/{file}"))).then(|| format!("{}{query}", to.path()))
}

/// Which bytes of a file an answer has.
#[derive(Debug, PartialEq)]
pub enum Span {
    Whole,
    /// They include the first that was asked for.
    Part(Range<u64>),
    /// They are others, or several ranges, or a range of the compressed file.
    Useless,
}

/// A server or a cache may widen or shorten a range.
pub fn span<B>(response: &Response<B>, asked: &Range<u64>, file_bytes: u64) -> Span {
    let stated = response.headers().typed_get::<ContentRange>().and_then(|it| it.bytes_range());
    let is_multipart =
        text(response, CONTENT_TYPE).is_some_and(|it| it.to_ascii_lowercase().starts_with("multipart/byteranges"));
    let part = stated.map_or(asked.clone(), |(first, last)| first..file_bytes.min(last.saturating_add(1)));
    match response.status() {
        status if status != StatusCode::PARTIAL_CONTENT => Span::Whole,
        _ if is_multipart || coding(response).is_some() || !part.contains(&asked.start) => Span::Useless,
        _ if part == (0..file_bytes) && part != *asked => Span::Whole,
        _ => Span::Part(part),
    }
}

fn coding<B>(response: &Response<B>) -> Option<String> {
    // Some tools for S3 leave the second of these on an object that they have uploaded.
    let is_none = |coding: &String| ["", "identity", "aws-chunked"].contains(&&**coding);
    text(response, CONTENT_ENCODING).map(str::to_ascii_lowercase).filter(|coding| !is_none(coding))
}

/// Undoes the compression of a server that was asked for none, as one must whose files are stored so.
pub struct Inflater {
    decoder: GzDecoder<Vec<u8>>,
    pub pending: Bytes,
}

impl Inflater {
    pub fn of<B>(response: &Response<B>) -> Result<Option<Box<Self>>> {
        match coding(response).as_deref() {
            Some("gzip" | "x-gzip") => {
                Ok(Some(Self { decoder: GzDecoder::new(Vec::new()), pending: Bytes::new() }.into()))
            }
            // A login page is often compressed.
            Some(_) if response.status() != StatusCode::NOT_MODIFIED => {
                bail!(
                    "the answer is compressed by another method than gzip, although none was asked for. A login page may be in the way"
                )
            }
            _ => Ok(None),
        }
    }

    /// Takes some of what is pending. One call gives no more than the library's buffers hold, however far the bytes expand.
    pub fn next(&mut self) -> Result<Bytes> {
        let taken = self.decoder.write(&self.pending).and_then(|taken| self.decoder.flush().map(|()| taken));
        let (taken, inflated) = (taken.unwrap_or(0), std::mem::take(self.decoder.get_mut()));
        ensure!(taken > 0 || !inflated.is_empty(), "the answer's gzip is damaged");
        self.pending = self.pending.slice(taken..);
        Ok(inflated.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(status: u16, headers: &[(&str, &str)]) -> Response<()> {
        headers
            .iter()
            .fold(Response::builder().status(status), |it, (name, value)| it.header(*name, *value))
            .body(())
            .unwrap()
    }

    #[test]
    fn a_range_is_what_the_server_says_that_it_is() {
        for (status, header, expected) in [
            (206, ("content-range", "bytes 100-199/1000"), Span::Part(100..200)),
            (206, ("content-range", "bytes 64-255/*"), Span::Part(64..256)),
            (206, ("content-range", "bytes 100-18446744073709551615/*"), Span::Part(100..1_000)),
            (206, ("content-range", "bytes 0-999/1000"), Span::Whole),
            (206, ("content-range", "bytes 101-199/1000"), Span::Useless),
            (206, ("content-type", "multipart/byteranges; boundary=x"), Span::Useless),
            (206, ("content-encoding", "GZIP"), Span::Useless),
            (206, ("content-encoding", "identity"), Span::Part(100..200)),
            (203, ("content-encoding", "gzip"), Span::Whole),
        ] {
            assert_eq!(span(&answer(status, &[header]), &(100..200), 1_000), expected, "{header:?}");
        }
    }

    #[test]
    fn a_pause_is_given_in_seconds_or_by_the_servers_own_clock() {
        let date = ("date", "Sun, 06 Nov 1994 08:49:37 GMT");
        for (after, expected) in
            [("45", Some(45)), ("Sun, 06 Nov 1994 08:50:37 GMT", Some(60)), ("-1", None), ("soon", None)]
        {
            let error = complaint(&answer(503, &[date, ("retry-after", after)])).unwrap();
            assert_eq!(error.downcast_ref::<Pause>().map(|pause| pause.length.as_secs()), expected);
        }
    }

    #[test]
    fn only_the_same_file_on_the_same_server_is_followed() {
        let base = Uri::from_static("https://cdn.test/old");
        for (to, expected) in [
            ("/new/head", Some("/new/head?wait=9")),
            ("https://CDN.test:443/new/head?x", Some("/new/head?x")),
            ("/login?from=/head", None),
            ("//other.test/head", None),
            ("https://other.test/head", None),
            ("https://cdn.test:8443/head", None),
            ("http://cdn.test:443/head", None),
        ] {
            assert_eq!(moved_to(&answer(308, &[("location", to)]), &base, "head?wait=9").as_deref(), expected, "{to}");
        }
    }

    #[test]
    fn gzip_that_expands_without_end_comes_in_small_pieces() {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
        encoder.write_all(&vec![7; 5_000_000]).unwrap();
        let mut inflater = Inflater::of(&answer(200, &[("content-encoding", "gzip")])).unwrap().unwrap();
        inflater.pending = encoder.finish().unwrap().into();
        let pieces = std::iter::from_fn(|| (!inflater.pending.is_empty()).then(|| inflater.next().unwrap().len()));
        let pieces: Vec<_> = pieces.collect();
        assert!(pieces.iter().sum::<usize>() == 5_000_000 && pieces.iter().all(|len| *len <= 131_072), "{pieces:?}");
        inflater.pending = Bytes::from_static(b"more");
        assert!(inflater.next().is_err());
    }
}
