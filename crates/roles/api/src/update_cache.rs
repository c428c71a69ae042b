//! The JSON of each public topic's newest update. Subscribers nearly all want the same block at the same
//! time, so it is written once for all of them.

use std::collections::HashMap;
use std::sync::{Arc, RwLock};

use tidewater_json::{Invalid, Update};
use tidewater_types::Height;
use tidewater_types::client::{self, Topic};
use tidewater_types::units::Catalog;

type Newest = (Height, Arc<str>);

/// By topic, and whether it is a snapshot. A listed market has at most 27 entries.
#[derive(Default)]
pub struct UpdateCache(RwLock<HashMap<(Topic, bool), Newest>>);

impl UpdateCache {
    /// The JSON of `update`, which is what block `height` holds for `topic`.
    pub fn text(
        &self,
        topic: Topic,
        height: Height,
        update: &client::Update,
        catalog: &Catalog,
    ) -> Result<Arc<str>, Invalid> {
        let key @ (_, is_snapshot) = (topic, matches!(update, client::Update::BookSnapshot(_)));
        // The others depend on who asked, or on which node served them.
        let is_shared =
            is_snapshot || matches!(update, client::Update::Levels(_) | client::Update::Trades(_));
        if is_shared
            && let Some((newest, text)) = self.0.read().expect("no holder of this lock panics").get(&key)
            && *newest == height
        {
            return Ok(text.clone());
        }
        let described = Update::describe(update, Some(topic), catalog)?;
        let text: Arc<str> = serde_json::to_string(&described).expect("an update is plain data").into();
        if is_shared {
            let mut texts = self.0.write().expect("no holder of this lock panics");
            if texts.get(&key).is_none_or(|&(newest, _)| newest < height) {
                texts.insert(key, (height, text.clone()));
            }
        }
        Ok(text)
    }
}
