//! The JSON of each public topic's newest update. Subscribers nearly all want the same block at the same
//! time, so it is written once for all of them.

use std::collections::HashMap;
use std::sync::{Arc, RwLock};

use tidewater_json::{Invalid, Update};
use tidewater_types::Height;
use tidewater_types::client::{self, Topic};
use tidewater_types::units::Catalog;

/// At most two entries for each listed market.
#[derive(Default)]
pub struct UpdateCache(RwLock<HashMap<Topic, (Height, Arc<str>)>>);

impl UpdateCache {
    /// The JSON of `update`, which is what block `height` holds for `topic`.
    pub fn text(
        &self,
        topic: Topic,
        height: Height,
        update: &client::Update,
        catalog: &Catalog,
    ) -> Result<Arc<str>, Invalid> {
        // The others depend on who asked, or on which node served them.
        let is_shared = matches!(update, client::Update::Levels(_) | client::Update::Trades(_));
        if is_shared
            && let Some((newest, text)) = self.0.read().expect("no holder of this lock panics").get(&topic)
            && *newest == height
        {
            return Ok(text.clone());
        }
        let described = Update::describe(update, Some(topic), catalog)?;
        let text: Arc<str> = serde_json::to_string(&described).expect("an update is plain data").into();
        if is_shared {
            let mut texts = self.0.write().expect("no holder of this lock panics");
            if texts.get(&topic).is_none_or(|&(newest, _)| newest < height) {
                texts.insert(topic, (height, text.clone()));
            }
        }
        Ok(text)
    }
}
