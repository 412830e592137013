//! Keeps the values of secret environment variables out of the controllers' log.

use std::num::NonZeroU32;

use ring::pbkdf2;

/// The names of secrets, in capitals.
const SECRETS: &str = "*TOKEN* *SECRET* *PASSW* *PASSPHRASE* *CREDENTIAL* *_KEY* *KEY *APIKEY* \
    *COOKIE* *WEBHOOK* *AUTHORIZATION* PASS SSHPASS *_PASS *_PWD *_PAT *_JWT *_AUTH";

/// With this the digests of one job say nothing about those of another.
pub type Key = [u8; 16];
/// Each guess at a secret costs a reader of the log this many hashes.
const ROUNDS: NonZeroU32 = NonZeroU32::new(10_000).unwrap();

/// Whether `name` matches any of these words, in which a star stands for any text.
pub fn is_listed(patterns: &str, name: &str) -> bool {
    patterns.split(' ').any(|pattern| match pattern.split('*').collect::<Vec<_>>()[..] {
        [start, end] => name.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
        [_, middle, _] => name.contains(middle),
        _ => name == pattern,
    })
}

/// Whether the name is that of a secret, or the value holds a login or an assignment to such a name.
fn is_secret(name: &[u8], value: &[u8]) -> bool {
    let value = String::from_utf8_lossy(value);
    let has_login = |address: &str| address.split('/').next().is_some_and(|it| it.contains('@'));
    let is_named = |name: &str| is_listed(SECRETS, &name.to_uppercase());
    let words = value.split_inclusive(|it: char| !it.is_alphanumeric() && it != '_');
    // A shell exports its functions as variables, and their assignments are only code.
    let is_function = value.starts_with("() {");
    is_named(&String::from_utf8_lossy(name))
        || (!is_function && words.filter_map(|it| it.strip_suffix('=')).any(is_named))
        || value.split("://").skip(1).any(has_login)
}

/// The form in which a value may be logged. That of a secret is a zero byte, which no value has, the
/// key, and a digest. Any other value stays as it is.
pub fn conceal(name: &[u8], value: &[u8], key: &Key) -> Vec<u8> {
    if !is_secret(name, value) {
        return value.to_vec();
    }
    let mut digest = [0; 16];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ROUNDS, &[key, name].concat(), value, &mut digest);
    [&[0][..], key, &digest].concat()
}

/// The value that `logged` stands for. A secret is known only to a process whose `own` value is the same.
pub fn reveal<'a>(name: &[u8], logged: &'a [u8], own: Option<&'a [u8]>) -> Option<&'a [u8]> {
    let Some(rest) = logged.strip_prefix(&[0]) else { return Some(logged) };
    let key = rest.first_chunk()?;
    own.filter(|own| conceal(name, own, key) == logged)
}

/// How a machine differs from the driver's if a task needs this secret, and it has another value.
pub fn difference(name: &[u8]) -> String {
    format!(
        "the value of `{}` (it looks like a secret, so it is not sent; start the nodes with it, or \
         take it with os.environ.pop in the script and give it to the kernel)",
        String::from_utf8_lossy(name)
    )
}
