//! Rewrites the description's unions into the form that generators of clients read: a `oneOf` of named objects.

use serde_json::{Map, Value, json};

const SCHEMAS: &str = "#/components/schemas/";
/// The fields that say which variant an object is.
const TAGS: [&str; 3] = ["type", "command", "about"];

/// A variant gets its union's name and its tags, as in `ActionPlace`.
pub fn name_variants(description: &mut Value) {
    let Some(schemas) = description["components"]["schemas"].as_object_mut() else { return };
    let before = schemas.clone();
    for (name, schema) in before.iter().filter(|(_, it)| it.get("oneOf").or(it.get("allOf")).is_some()) {
        let (mut references, variants) = (Vec::new(), variants(schema, &before));
        for (number, variant) in variants.into_iter().enumerate() {
            let tags = TAGS.iter().filter_map(|tag| variant["properties"][tag]["enum"][0].as_str());
            let words: String = tags.flat_map(|tag| tag.split('_')).map(capitalised).collect();
            let mut own = format!("{name}{}", if words.is_empty() { number.to_string() } else { words });
            if schemas.contains_key(&own) {
                own.push_str("Variant");
            }
            references.push(json!({ "$ref": format!("{SCHEMAS}{own}") }));
            schemas.insert(own, variant);
        }
        schemas[name] = json!({ "oneOf": references });
        if let Some(words) = schema.get("description") {
            schemas[name]["description"] = words.clone();
        }
    }
}

fn capitalised(word: &str) -> String {
    word.split_at_checked(1).map_or(word.into(), |(first, rest)| first.to_uppercase() + rest)
}

/// The plain objects that a schema allows. An `allOf` is multiplied out.
fn variants(schema: &Value, schemas: &Map<String, Value>) -> Vec<Value> {
    if let Some(name) = schema["$ref"].as_str().and_then(|path| path.strip_prefix(SCHEMAS)) {
        variants(&schemas[name], schemas)
    } else if let Some(choices) = schema["oneOf"].as_array() {
        choices.iter().flat_map(|choice| variants(choice, schemas)).collect()
    } else if let Some(parts) = schema["allOf"].as_array() {
        let blank = json!({ "type": "object", "required": [], "properties": {} });
        parts.iter().fold(vec![blank], |so_far, part| {
            let more = variants(part, schemas);
            so_far.iter().flat_map(|object| more.iter().map(|other| joined(object.clone(), other))).collect()
        })
    } else {
        vec![schema.clone()]
    }
}

fn joined(mut object: Value, other: &Value) -> Value {
    for (key, theirs) in other.as_object().into_iter().flatten() {
        match (&mut object[key], theirs) {
            (Value::Array(ours), Value::Array(theirs)) => ours.extend(theirs.clone()),
            (Value::Object(ours), Value::Object(theirs)) => ours.extend(theirs.clone()),
            (ours, theirs) => *ours = theirs.clone(),
        }
    }
    object
}
