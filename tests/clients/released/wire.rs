//! The released binary protocol, read from `protocol.txt` and from none of today's types. Like a released
//! client, it rejects any tag that it does not know, and any byte left over.
//!
//! A value is JSON. A variant is `{"is": NAME, FIELD: ...}`, and bytes are hexadecimal.

use serde_json::{Map, Value, json};

/// A struct, or one variant of an enum.
struct Shape {
    variant: Option<&'static str>,
    fields: Vec<(&'static str, &'static str)>,
}

fn shapes(kind: &str) -> Vec<Shape> {
    let shape = |line: &'static str| {
        let mut words = line.split(' ');
        let mut name = words.next()?.split('.');
        let fields = words.filter_map(|field| field.split_once(':'));
        (name.next()? == kind).then(|| Shape { variant: name.next(), fields: fields.collect() })
    };
    include_str!("protocol.txt").lines().filter_map(shape).collect()
}

/// The names of an enum's variants.
pub fn variants(kind: &str) -> Vec<&'static str> {
    shapes(kind).into_iter().filter_map(|shape| shape.variant).collect()
}

/// The number of bytes in an integer or an array of bytes.
fn width(kind: &str) -> Option<usize> {
    let (letter, number) = kind.split_at(1);
    number.parse().ok().map(|number: usize| if letter == "x" { number } else { number / 8 })
}

pub fn encode(kind: &str, value: &Value, out: &mut Vec<u8>) {
    match (kind.split_at(1), width(kind)) {
        (("?", inner), _) => {
            out.push((!value.is_null()).into());
            if !value.is_null() {
                encode(inner, value, out);
            }
        }
        (("*", inner), _) => {
            let items = value.as_array().expect(kind);
            encode("u32", &items.len().into(), out);
            items.iter().for_each(|item| encode(inner, item, out));
        }
        (("x", _), Some(_)) => out.extend(hex::decode(value.as_str().expect(kind)).unwrap()),
        (_, Some(width)) => out.extend(&i128::from(value.as_i64().expect(kind)).to_le_bytes()[..width]),
        _ if kind == "bool" => out.push(value.as_bool().expect(kind).into()),
        _ if kind == "text" => encode("*u8", &value.as_str().expect(kind).as_bytes().into(), out),
        _ => {
            let shapes = shapes(kind);
            let tag = shapes.iter().position(|shape| shape.variant == value["is"].as_str()).expect(kind);
            out.extend(shapes[tag].variant.map(|_| tag as u8));
            shapes[tag].fields.iter().for_each(|(field, kind)| encode(kind, &value[field], out));
        }
    }
}

/// Decodes the whole of `bytes`.
pub fn decode(kind: &str, mut bytes: &[u8]) -> Result<Value, String> {
    let value = read(kind, &mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(format!("{} bytes follow {value}", bytes.len())) }
}

fn take<'a>(bytes: &mut &'a [u8], count: usize) -> Result<&'a [u8], String> {
    bytes.split_off(..count).ok_or_else(|| "too few bytes".into())
}

fn length(bytes: &mut &[u8]) -> Result<usize, String> {
    Ok(read("u32", bytes)?.as_u64().unwrap() as usize)
}

fn read(kind: &str, bytes: &mut &[u8]) -> Result<Value, String> {
    Ok(match (kind.split_at(1), width(kind)) {
        (("?", inner), _) if read("bool", bytes)? == true => read(inner, bytes)?,
        (("?", _), _) => Value::Null,
        (("*", inner), _) => (0..length(bytes)?).map(|_| read(inner, bytes)).collect::<Result<_, _>>()?,
        (("x", _), Some(width)) => hex::encode(take(bytes, width)?).into(),
        ((letter, _), Some(width)) => {
            let low = take(bytes, width)?;
            let mut wide = [if letter == "i" && low[width - 1] > 127 { 255 } else { 0 }; 16];
            wide[..width].copy_from_slice(low);
            json!(i128::from_le_bytes(wide))
        }
        _ if kind == "bool" => match take(bytes, 1)?[0] {
            byte @ 0..=1 => (byte == 1).into(),
            byte => return Err(format!("{byte} is not a bool")),
        },
        _ if kind == "text" || kind == "bytes" => {
            let length = length(bytes)?;
            let mut content = take(bytes, length)?;
            if kind == "text" {
                return str::from_utf8(content).map(Value::from).map_err(|error| error.to_string());
            }
            // The only opaque bytes are a block's body, which a client reads as records.
            let records = std::iter::from_fn(|| (!content.is_empty()).then(|| read("Record", &mut content)));
            records.collect::<Result<_, _>>()?
        }
        _ => {
            let shapes = shapes(kind);
            let tag = if shapes[0].variant.is_some() { take(bytes, 1)?[0] } else { 0 };
            let shape = shapes.get(usize::from(tag)).ok_or(format!("{kind} has no tag {tag}"))?;
            let mut fields = Map::from_iter(shape.variant.map(|name| ("is".into(), name.into())));
            for &(field, kind) in &shape.fields {
                fields.insert(field.into(), read(kind, bytes)?);
            }
            fields.into()
        }
    })
}

#[test]
fn it_rejects_a_new_tag_and_a_byte_left_over() {
    assert_eq!(decode("Effect", &[7, 17]), Ok(json!({ "is": "Rejected", "of": { "is": "Superseded" } })));
    assert_eq!(decode("Effect", &[7, 18]), Err("Rejection has no tag 18".into()));
    assert!(decode("Effect", &[7, 17, 0]).is_err());
}

#[test]
fn every_variant_is_pinned() {
    let pins = include_str!("../../../crates/formats/types/tests/released.txt").lines();
    let pinned = pins.map(|line| {
        let [kind, bytes] = line.split(' ').take(2).collect::<Vec<_>>()[..] else { panic!("{line}") };
        let mut bytes = hex::decode(bytes).unwrap();
        // A pinned block has a body of two bytes, which are no record.
        if matches!(kind, "Answer" | "Update") && line.contains("body: b") {
            bytes.splice(bytes.len() - 6.., [0; 4]);
        }
        format!("{kind}.{}", decode(kind, &bytes).unwrap()["is"].as_str().unwrap())
    });
    let names = include_str!("protocol.txt").lines().filter_map(|line| line.split(' ').next());
    assert!(pinned.eq(names.filter(|name| name.contains('.'))));
}
