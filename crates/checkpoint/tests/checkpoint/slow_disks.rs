//! Waits that one hung, empty or full disk must not cause.

use stencil_checkpoint::pages::PageReader;

use crate::world::{World, number};

#[test]
fn a_hung_holder_delays_only_the_first_page_of_a_record() {
    let (mut world, mut reader) = (World::new(3), PageReader::default());
    for page in (0..100).map(|it| world.manifest.page(it)).collect::<Vec<_>>() {
        (0..3).for_each(|holder| world.store(holder, page));
        reader.begin_page();
        while reader.poll(page, &world.inventory, world.now_ms).is_none_or(|it| number(&it.0) == 0)
        {
            world.now_ms += 100;
        }
    }
    assert_eq!(world.now_ms, 1000);
}
