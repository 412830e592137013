//! Fuzz targets. None may panic, whatever its input.

use xxhash_rust::xxh3::xxh3_64;

use crate::format::Image;
use crate::{Fingerprint, RESERVED, maps, restore};

/// An image without its checksum, which is forged since no fuzzer would find it. One that is
/// accepted must write only to its own regions, and only what it holds.
pub fn images(input: &[u8]) {
    drop(Fingerprint::of_image(input));
    let bytes = sealed(input);
    let Ok(image) = Image::decode(&bytes) else { return };
    for (region, pages) in image.layout.regions.iter().zip(&image.pages) {
        assert!(!maps::overlap(&region.range, &RESERVED));
        for it in pages {
            assert!(region.range.start <= it.range.start && it.range.end <= region.range.end);
            assert!(it.offset + it.range.len() <= input.len());
        }
    }
    restore::load(&image, 3, &vec![4; image.layout.fingerprint.files.len()]);
}

fn sealed(body: &[u8]) -> Vec<u8> {
    [body, &xxh3_64(body).to_le_bytes()].concat()
}

#[test]
fn damaged_images_are_refused_or_harmless() {
    use crate::fingerprint::{MappedFile, Processor};
    use crate::format::{Layout, MAGIC, Region, Source, run_header};

    let file = Source::File { index: 0, offset: 0, is_shared: false };
    let regions =
        [(0x1000..0x3000, file), (0x3000..0x4000, Source::Lost), (0x8000..0x9000, Source::Stack)];
    let layout = Layout {
        fingerprint: Fingerprint {
            processor: Processor { maker: "a".into(), instructions: ["b".into()].into() },
            files: vec![MappedFile { path: "/c".into(), hash: 1 }],
        },
        regions: regions.map(|(range, source)| Region { range, protection: 3, source }).into(),
        stack_pointer: 0x8800,
        thread_pointer: 0x3000,
        bounds: [0; 11],
    };
    let bare = [MAGIC, &postcard::to_stdvec(&layout).unwrap()].concat();
    let full = [&bare[..], &run_header(&(0x2000..0x3000)), &[7; maps::PAGE]].concat();
    let mut image = sealed(&full);
    assert_eq!(Image::decode(&image).unwrap().pages[0][0].range, 0x2000..0x3000);
    for index in 0..image.len() {
        assert!(Image::decode(&image[..index]).is_err());
        image[index] ^= 1;
        assert!(Image::decode(&image).is_err());
        image[index] ^= 1;
    }
    stencil_mangle::check("images", images, &[bare, full], 20_000);
}
