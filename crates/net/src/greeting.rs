//! The first bytes inside TLS: the dialer names a service, and the listener answers.
//!
//! The layout is the same in both directions and must never change, so that any two releases
//! can tell each other's version.

use crate::{Error, Role, Service};

/// It changes with the shape of any message, once `make formats` has been run. Versions have no order.
pub const PROTOCOL_VERSION: u32 = stencil_formats::WIRE.wrapping_add(FRAMING);
/// Raise this when what no type describes changes, such as how the mesh uses its connections.
const FRAMING: u32 = 4;

/// A dialer that follows its greeting to a mesh with a frame of this size is only
/// [testing the link](crate::test_link), and gets the frame back. With its header it fills a TLS record.
pub(crate) const LINK_TEST_BYTES: usize = (16 << 10) - 4;

const MAGIC: [u8; 7] = *b"stencil";
const ACCEPTED: u8 = 0;
const REFUSED: u8 = 1;
const FORBIDDEN: u8 = 2;

/// The magic word, a service or a verdict, and the version.
pub(crate) type Greeting = [u8; 12];

/// The dialer's greeting.
pub(crate) fn request(service: Service) -> Greeting {
    encode(service as u8)
}

/// Decides on the request of a dialer with this role.
pub(crate) fn judge(request: &Greeting, role: Role, offered: &[Service]) -> Result<Service, Error> {
    let code = decode(request)?;
    let service = Service::ALL
        .into_iter()
        .find(|service| *service as u8 == code)
        .ok_or_else(|| Error::Garbage(format!("unknown service {code}")))?;
    if role != Role::Cluster && service != Service::Client {
        return Err(Error::Forbidden);
    }
    if !offered.contains(&service) {
        return Err(Error::NotOffered(service));
    }
    Ok(service)
}

/// The listener's greeting, which tells the dialer what [`judge`] decided.
pub(crate) fn answer(verdict: &Result<Service, Error>) -> Greeting {
    encode(match verdict {
        Ok(_) => ACCEPTED,
        Err(Error::Forbidden) => FORBIDDEN,
        Err(_) => REFUSED,
    })
}

/// Reads the answer to a request for `service`.
pub(crate) fn check_answer(answer: &Greeting, service: Service) -> Result<(), Error> {
    match decode(answer)? {
        ACCEPTED => Ok(()),
        FORBIDDEN => Err(Error::Forbidden),
        _ => Err(Error::NotOffered(service)),
    }
}

fn encode(code: u8) -> Greeting {
    let mut greeting = Greeting::default();
    greeting[..7].copy_from_slice(&MAGIC);
    greeting[7] = code;
    greeting[8..].copy_from_slice(&PROTOCOL_VERSION.to_le_bytes());
    greeting
}

fn decode(greeting: &Greeting) -> Result<u8, Error> {
    let [magic @ .., code, a, b, c, d] = *greeting;
    if magic != MAGIC {
        return Err(Error::Garbage("no greeting".into()));
    }
    match u32::from_le_bytes([a, b, c, d]) {
        PROTOCOL_VERSION => Ok(code),
        theirs => Err(Error::Version { ours: PROTOCOL_VERSION, theirs }),
    }
}
