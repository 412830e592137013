use proptest::collection::vec;
use proptest::prelude::*;

use crate::frame::Deframer;
use crate::fuzzing::deframe;
use crate::greeting;
use crate::{Frame, Role, Service};

const LIMIT: usize = 300;

proptest! {
    #[test]
    fn frames_survive_any_cutting(
        payloads in vec(prop_oneof![Just(Vec::new()), vec(any::<u8>(), 0..=LIMIT)], 0..20),
        piece in 1..700_usize,
    ) {
        let frames = payloads.iter().map(|payload| Frame::from_bytes(payload).unwrap());
        let stream: Vec<u8> = frames.flat_map(|frame| frame.0).collect();
        prop_assert_eq!(deframe(&stream, piece), (payloads, true));
    }

    #[test]
    fn garbage_reads_the_same_however_it_is_cut(
        stream in vec(prop_oneof![8 => Just(0), 1 => 0..9_u8, 1 => any::<u8>()], 0..400),
        piece in 1..20_usize,
    ) {
        prop_assert_eq!(deframe(&stream, piece), deframe(&stream, usize::MAX));
    }

    #[test]
    fn only_one_greeting_admits_a_client(changes in vec((0..12_usize, any::<u8>()), 0..3)) {
        let honest = greeting::request(Service::Client);
        let mut request = honest;
        for (index, byte) in changes {
            request[index] = byte;
        }
        let verdict = greeting::judge(&request, Role::Client, &Service::ALL);
        prop_assert_eq!(verdict.is_ok(), request == honest);
        let heard = greeting::check_answer(&greeting::answer(&verdict), Service::Client);
        prop_assert_eq!(heard.is_ok(), request == honest);
    }
}

#[test]
fn a_claimed_length_reserves_little() {
    let mut deframer = Deframer::new(usize::MAX);
    assert!(!deframer.absorb(&mut &[0xff; 100][..]).unwrap());
    assert!(deframer.take().capacity() <= 64 << 10);
}
