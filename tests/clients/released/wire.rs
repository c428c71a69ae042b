//! The released binary protocol, read from `protocol.txt` and from none of today's types. Like the strictest
//! released client, it rejects any tag that it does not know, and any byte left over.
//!
//! A value is JSON. A variant is `{"is": NAME, FIELD: ...}`, whose field is `of` if it has no name. A tuple is an
//! array, and bytes are hexadecimal.

use std::collections::HashMap;
use std::sync::LazyLock;

use serde_json::{Map, Value, json};

type Text = &'static str;

/// A struct, or one variant of an enum.
struct Shape {
    variant: Option<Text>,
    fields: Vec<(Text, Text)>,
}

#[derive(Default)]
struct Layouts {
    aliases: HashMap<Text, Text>,
    shapes: HashMap<Text, Vec<Shape>>,
}

static LAYOUTS: LazyLock<Layouts> = LazyLock::new(|| {
    let (mut layouts, mut current) = (Layouts::default(), "");
    for (first, rest) in include_str!("protocol.txt").lines().skip(1).filter_map(|line| line.split_once(' '))
    {
        let (name, rest) = rest.split_once(' ').unwrap_or((rest, ""));
        let fields = split(rest).map(|field| field.split_once(": ").unwrap_or(("of", field))).collect();
        match first {
            "type" => _ = layouts.aliases.insert(name, &rest["= ".len()..]),
            "struct" => _ = layouts.shapes.insert(name, vec![Shape { variant: None, fields }]),
            "enum" => current = name,
            _ => layouts.shapes.entry(current).or_default().push(Shape { variant: Some(name), fields }),
        }
    }
    layouts
});

/// At the commas that are outside all brackets.
fn split(list: Text) -> impl Iterator<Item = Text> {
    let mut depth = 0;
    let is_outer_comma = move |c| {
        depth += i32::from(matches!(c, '(' | '<')) - i32::from(matches!(c, ')' | '>'));
        c == ',' && depth == 0
    };
    list.split(is_outer_comma).map(str::trim).filter(|it| !it.is_empty())
}

enum Kind {
    Option(Text),
    List(Text),
    Delimited(Text),
    Tuple(Text),
    Bytes(usize),
    Integer {
        width: usize,
        is_signed: bool,
    },
    Bool,
    String,
    /// The only opaque bytes are a block's body, which a client reads as records.
    Body,
    Shapes(&'static [Shape]),
}

fn kind(name: Text) -> Kind {
    let inside = |prefix| name.strip_prefix(prefix).map(|rest| &rest[..rest.len() - 1]);
    let number = |prefix| name.strip_prefix(prefix).and_then(|digits| digits.parse::<usize>().ok());
    let integer = |bits: usize| Kind::Integer { width: bits / 8, is_signed: name.starts_with('i') };
    let known = (LAYOUTS.aliases.get(name).map(|it| kind(it)))
        .or(inside("option<").map(Kind::Option))
        .or(inside("list<").map(Kind::List))
        .or(inside("delimited<").map(Kind::Delimited))
        .or(inside("(").map(Kind::Tuple))
        .or(number("bytes").map(Kind::Bytes))
        .or(number("u").or(number("i")).map(integer));
    known.unwrap_or_else(|| match name {
        "bool" => Kind::Bool,
        "string" => Kind::String,
        "bytes" => Kind::Body,
        _ => Kind::Shapes(&LAYOUTS.shapes[name]),
    })
}

/// The names of an enum's variants.
pub fn variants(name: &str) -> Vec<Text> {
    LAYOUTS.shapes[name].iter().filter_map(|shape| shape.variant).collect()
}

pub fn encode(name: Text, value: &Value, out: &mut Vec<u8>) {
    match kind(name) {
        Kind::Option(inner) => {
            out.push((!value.is_null()).into());
            if !value.is_null() {
                encode(inner, value, out);
            }
        }
        Kind::List(inner) => {
            let items = value.as_array().expect(name);
            encode("u32", &items.len().into(), out);
            items.iter().for_each(|item| encode(inner, item, out));
        }
        Kind::Delimited(inner) => {
            let mut bytes = Vec::new();
            encode(inner, value, &mut bytes);
            encode("list<u8>", &bytes.into(), out);
        }
        Kind::Tuple(items) => split(items).enumerate().for_each(|(at, item)| encode(item, &value[at], out)),
        Kind::Bytes(_) => out.extend(hex::decode(value.as_str().expect(name)).unwrap()),
        Kind::Integer { width, .. } => {
            out.extend(&i128::from(value.as_i64().expect(name)).to_le_bytes()[..width])
        }
        Kind::Bool => out.push(value.as_bool().expect(name).into()),
        Kind::String | Kind::Body => encode("list<u8>", &value.as_str().expect(name).as_bytes().into(), out),
        Kind::Shapes(shapes) => {
            let tag = shapes.iter().position(|shape| shape.variant == value["is"].as_str()).expect(name);
            out.extend(shapes[tag].variant.map(|_| tag as u8));
            shapes[tag].fields.iter().for_each(|(field, kind)| encode(kind, &value[field], out));
        }
    }
}

/// Decodes the whole of `bytes`.
pub fn decode(name: Text, mut bytes: &[u8]) -> Result<Value, String> {
    let value = read(name, &mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(format!("{} bytes follow {value}", bytes.len())) }
}

fn take<'a>(bytes: &mut &'a [u8], count: usize) -> Result<&'a [u8], String> {
    bytes.split_off(..count).ok_or_else(|| "too few bytes".into())
}

fn length(bytes: &mut &[u8]) -> Result<usize, String> {
    Ok(read("u32", bytes)?.as_u64().unwrap() as usize)
}

fn counted<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], String> {
    let count = length(bytes)?;
    take(bytes, count)
}

fn read(name: Text, bytes: &mut &[u8]) -> Result<Value, String> {
    Ok(match kind(name) {
        Kind::Option(inner) if read("bool", bytes)? == true => read(inner, bytes)?,
        Kind::Option(_) => Value::Null,
        Kind::List(inner) => (0..length(bytes)?).map(|_| read(inner, bytes)).collect::<Result<_, _>>()?,
        Kind::Delimited(inner) => decode(inner, counted(bytes)?)?,
        Kind::Tuple(items) => split(items)
            .map(|item| read(item.rsplit(": ").next().unwrap(), bytes))
            .collect::<Result<_, _>>()?,
        Kind::Bytes(count) => hex::encode(take(bytes, count)?).into(),
        Kind::Integer { width, is_signed } => {
            let low = take(bytes, width)?;
            let mut wide = [if is_signed && low[width - 1] > 127 { 255 } else { 0 }; 16];
            wide[..width].copy_from_slice(low);
            json!(i128::from_le_bytes(wide))
        }
        Kind::Bool => match take(bytes, 1)?[0] {
            byte @ 0..=1 => (byte == 1).into(),
            byte => return Err(format!("{byte} is not a bool")),
        },
        Kind::String => str::from_utf8(counted(bytes)?).map_err(|error| error.to_string())?.into(),
        Kind::Body => {
            let mut body = counted(bytes)?;
            let records = std::iter::from_fn(|| (!body.is_empty()).then(|| read("Record", &mut body)));
            records.collect::<Result<_, _>>()?
        }
        Kind::Shapes(shapes) => {
            let tag = if shapes[0].variant.is_some() { take(bytes, 1)?[0] } else { 0 };
            let shape = shapes.get(usize::from(tag)).ok_or(format!("{name} has no tag {tag}"))?;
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
    assert_eq!(decode("Effect", &[7, 33]), Ok(json!({ "is": "Rejected", "of": { "is": "Overloaded" } })));
    assert_eq!(decode("Effect", &[7, 45]), Err("Rejection has no tag 45".into()));
    assert!(decode("Effect", &[7, 33, 0]).is_err());
}
