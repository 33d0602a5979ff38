//! Setting up the S3 client. It contacts only hosts that the operator has named.

use std::ffi::OsString;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driftcast_store::locked;
use http::{Method, StatusCode};
use object_store::aws::AmazonS3ConfigKey::{self, *};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{HttpClient, HttpConnector, HttpRequestBody};
use object_store::path::Path;
use object_store::signer::Signer;
use object_store::{ClientConfigKey, ClientOptions, Error, RetryConfig};

use super::clock::Clock;
use super::patience::BEFORE_STATUS;
use super::requests::Requests;

/// A signed request must outlast any difference of clocks that the server allows.
const SIGNATURE_LIFE: Duration = Duration::from_secs(3_600);

/// The library's client, and the HTTP client under it.
#[derive(Debug)]
pub struct Client {
    pub s3: AmazonS3,
    http: HttpClient,
}

impl Client {
    /// The library deletes only in batches, which some servers lack.
    pub async fn delete(&self, path: &Path) -> object_store::Result<()> {
        let failed = |cause: &dyn ToString| Error::Generic { store: "S3", source: cause.to_string().into() };
        let url = self.s3.signed_url(Method::DELETE, path, SIGNATURE_LIFE).await?;
        let request = http::Request::delete(url.as_str()).body(HttpRequestBody::empty());
        let answer = self.http.execute(request.map_err(|error| failed(&error))?).await;
        match answer.map_err(|error| failed(&error))?.status() {
            status if status.is_success() || status == StatusCode::NOT_FOUND => Ok(()),
            status => Err(failed(&format!("{path} was not deleted: {BEFORE_STATUS}{status}"))),
        }
    }
}

/// The settings in the `AWS_*` variables, or what is wrong with them.
pub fn from_env() -> Result<AmazonS3Builder, String> {
    let text =
        |(name, value): (OsString, OsString)| Some((name.into_string().ok()?, value.to_string_lossy().into_owned()));
    let builder = settings(std::env::vars_os().filter_map(text))?;
    let has_profile = std::env::var_os("AWS_PROFILE").is_some_and(|profile| !profile.is_empty());
    complaint(&builder, has_profile).map_or(Ok(builder), Err)
}

/// A secret that was saved by `echo` or by Notepad has a line end, and the library panics on a header that has one.
fn settings(variables: impl Iterator<Item = (String, String)>) -> Result<AmazonS3Builder, String> {
    let mut builder = AmazonS3Builder::new();
    for (name, value) in variables.filter(|(name, _)| name.starts_with("AWS_")) {
        let Ok(key) = name.to_ascii_lowercase().parse() else { continue };
        let value = value.trim_start_matches('\u{feff}').trim();
        let is_allowed = |letter: &char| match key {
            Region | DefaultRegion => letter.is_ascii_alphanumeric() || "-_.".contains(*letter),
            AccessKeyId | Token => letter.is_ascii_graphic(),
            AmazonS3ConfigKey::Client(ClientConfigKey::ProxyCaCertificate) => true,
            _ => !letter.is_control(),
        };
        if let Some(letter) = value.chars().find(|letter| !is_allowed(letter)) {
            return Err(format!("{name} has the character {letter:?} inside it, which it cannot have"));
        }
        builder = builder.with_config(key, value);
    }
    Ok(builder)
}

/// Left to itself, the library would ask the instance metadata service for keys, and send them to `us-east-1`.
fn complaint(builder: &AmazonS3Builder, has_profile: bool) -> Option<String> {
    let has = |key: &AmazonS3ConfigKey| builder.get_config_value(key).is_some_and(|value| !value.is_empty());
    let sources: [&[_]; 5] = [
        &[AccessKeyId, SecretAccessKey],
        &[WebIdentityTokenFile, RoleArn],
        &[ContainerCredentialsRelativeUri],
        &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
        &[MetadataEndpoint],
    ];
    let remedy = if !sources.iter().any(|keys| keys.iter().all(has)) {
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT for an instance's role"
    } else if has_profile && !has(&AccessKeyId) {
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or unset it to use this machine's role"
    } else if ![S3Endpoint, Endpoint, Region].iter().any(has) {
        "set AWS_ENDPOINT_URL, or AWS_REGION for Amazon's own"
    } else if sources[1].iter().all(has)
        && [S3Endpoint, Endpoint].iter().any(has)
        && ![AccessKeyId, StsEndpoint].iter().any(has)
    {
        "set AWS_ENDPOINT_URL_STS to the server that is to be shown the web identity's token"
    } else {
        return None;
    };
    Some(match has_profile {
        true => format!("AWS_PROFILE is set, but profiles are not read; {remedy}"),
        false => format!("the AWS_* variables do not say how to reach it; {remedy}"),
    })
}

/// A client for `bucket` whose answers set `clock`.
pub fn build(builder: AmazonS3Builder, bucket: &str, clock: &Clock) -> Result<Client, String> {
    let endpoint = [S3Endpoint, Endpoint].iter().find_map(|key| builder.get_config_value(key));
    if let Some(endpoint) = &endpoint {
        // The library panics on its first request to an address that it cannot parse.
        let is_web = |uri: http::Uri| matches!(uri.scheme_str(), Some("http" | "https"));
        if !endpoint.parse().is_ok_and(is_web) || url::Url::parse(endpoint).is_err() {
            return Err(format!("AWS_ENDPOINT_URL must have the form https://HOST[:PORT], and is {endpoint:?}"));
        }
    }
    let connector = Connector { clock: clock.clone(), last: Arc::default() };
    let s3 = builder
        .with_bucket_name(bucket)
        .with_retry(RetryConfig { max_retries: 3, ..RetryConfig::default() })
        // Other S3 clients take an `http://` endpoint as meant.
        .with_allow_http(endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")))
        .with_http_connector(connector.clone())
        .build()
        .map_err(|error| error.to_string())?;
    let http = locked(&connector.last).take().expect("the builder makes the bucket's own HTTP client last");
    Ok(Client { s3, http })
}

/// Makes the library's HTTP clients, and keeps the last.
#[derive(Clone, Debug)]
struct Connector {
    clock: Clock,
    last: Arc<Mutex<Option<HttpClient>>>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let requests = Requests::new(options, self.clock.clone());
        let requests = requests.map_err(|error| Error::Generic { store: "S3", source: error.into() })?;
        Ok(locked(&self.last).insert(HttpClient::new(requests)).clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These only build settings, and send nothing.
    fn with(keys: &[AmazonS3ConfigKey]) -> AmazonS3Builder {
        keys.iter().fold(AmazonS3Builder::new(), |builder, key| builder.with_config(*key, "x"))
    }

    #[test]
    fn no_host_and_no_source_of_keys_is_assumed() {
        assert!(complaint(&with(&[Endpoint]), false).unwrap().contains("AWS_ACCESS_KEY_ID"));
        assert!(complaint(&with(&[Endpoint, RoleArn]), false).unwrap().contains("AWS_ACCESS_KEY_ID"));
        assert!(complaint(&with(&[AccessKeyId, SecretAccessKey]), false).unwrap().contains("AWS_REGION"));
        assert_eq!(complaint(&with(&[DefaultRegion, MetadataEndpoint]), false), None);
        assert_eq!(complaint(&with(&[Region, WebIdentityTokenFile, RoleArn]), false), None);
        let web_identity = [Endpoint, Region, WebIdentityTokenFile, RoleArn, StsEndpoint];
        assert!(complaint(&with(&web_identity[..4]), false).unwrap().contains("AWS_ENDPOINT_URL_STS"));
        assert_eq!(complaint(&with(&web_identity), false), None);
    }

    #[test]
    fn a_profile_is_refused_by_name_unless_the_variables_override_it() {
        for keys in [&[][..], &[Region, MetadataEndpoint], &[AccessKeyId, SecretAccessKey]] {
            assert!(complaint(&with(keys), true).unwrap().starts_with("AWS_PROFILE"));
        }
        assert_eq!(complaint(&with(&[AccessKeyId, SecretAccessKey, Endpoint]), true), None);
    }

    #[test]
    fn a_variable_is_trimmed_and_one_with_a_line_end_inside_is_refused_by_name() {
        let variables = [
            ("AWS_ACCESS_KEY_ID", AccessKeyId),
            ("AWS_SECRET_ACCESS_KEY", SecretAccessKey),
            ("AWS_SESSION_TOKEN", Token),
            ("AWS_REGION", Region),
            ("AWS_ENDPOINT_URL", Endpoint),
        ];
        for (name, key) in variables {
            let read = |value: &str| settings([(name.into(), value.into())].into_iter());
            for value in ["x\n", "x\r\n", "\u{feff}x\r\n", " x "] {
                assert_eq!(read(value).unwrap().get_config_value(&key).as_deref(), Some("x"));
            }
            assert!(read("x\ny").unwrap_err().starts_with(name));
        }
    }

    #[test]
    fn an_endpoint_that_is_no_web_address_is_refused() {
        for endpoint in ["", "localhost:9000", "http://local host", "http://localhost:99999", "ftp://localhost"] {
            let builder = with(&[AccessKeyId, SecretAccessKey]).with_endpoint(endpoint);
            assert!(build(builder, "fleet", &Clock::default()).unwrap_err().contains("AWS_ENDPOINT_URL"));
        }
    }
}
