//! A template's tree, by the grammar of Jinja's parser.

use std::collections::BTreeMap;

use super::lexer::{self, Token};
use super::{Error, Result};

const DEPTH_MAX: usize = 100;
/// By rising precedence. All group from the left.
const ARITHMETIC: [&[&str]; 4] = [&["+", "-"], &["~"], &["*", "/", "//", "%"], &["**"]];
const COMPARISONS: [&str; 7] = ["==", "!=", "<", "<=", ">", ">=", "in"];

pub struct Template {
    pub(super) body: Block,
    pub has_generation_blocks: bool,
}

/// Statements whose variables end with them.
pub(super) struct Block {
    pub statements: Vec<Statement>,
    pub names: Names,
}

/// The names in a block's own statements. `true` marks one whose first use is to be set, outside any `if`. Jinja then
/// hides the caller's variable of that name from the start of the block.
pub(super) type Names = BTreeMap<String, bool>;

pub(super) struct Statement {
    pub action: Action,
    pub line: usize,
}

pub(super) enum Action {
    Data(String),
    Print(Expression),
    /// Conditions with their branches, and then `else`.
    If(Vec<(Expression, Vec<Statement>)>, Vec<Statement>),
    For(Box<For>),
    Set(Target, Expression),
    With(Vec<(Target, Expression)>, Block),
    /// A block's text goes through filters. It is then assigned, or else printed.
    Capture(Option<Target>, Vec<(String, Arguments)>, Block),
    Macro(Macro),
    Generation(Block),
    Break,
    Continue,
}

pub(super) struct For {
    pub target: Target,
    pub items: Expression,
    pub condition: Option<Expression>,
    pub body: Block,
    pub otherwise: Option<Block>,
}

pub struct Macro {
    pub(super) name: String,
    pub(super) parameters: Vec<(String, Option<Expression>)>,
    pub(super) body: Block,
}

pub(super) enum Target {
    Name(String),
    /// A namespace, and one of its attributes.
    Attribute(String, String),
    Tuple(Vec<Target>),
}

pub(super) type Arguments = Vec<(Passing, Expression)>;

/// In the order in which a call must have them.
pub(super) enum Passing {
    Position,
    /// `*list`.
    Positions,
    Name(String),
    /// `**map`.
    Names,
}

pub(super) enum Expression {
    None,
    Boolean(bool),
    Integer(i128),
    Float(f64),
    Text(String),
    Name(String),
    List(Vec<Self>),
    Tuple(Vec<Self>),
    Map(Vec<(Self, Self)>),
    Attribute(Box<Self>, String),
    Item(Box<[Self; 2]>),
    /// The value, and the start, stop and step.
    Slice(Box<[Self; 4]>),
    Call(Box<Self>, Arguments),
    Filter(Box<Self>, String, Arguments),
    Test(Box<Self>, String, Arguments),
    Unary(&'static str, Box<Self>),
    Binary(&'static str, Box<[Self; 2]>),
    Compare(Box<Self>, Vec<(&'static str, Self)>),
    /// The condition, and the values if it holds and if not.
    If(Box<[Self; 2]>, Option<Box<Self>>),
}

impl Template {
    pub fn parse(source: &str) -> Result<Self> {
        let mut parser = Parser { tokens: lexer::tokens(source)?, ..Parser::default() };
        let body = parser.block(Place::default(), &[]).map_err(|error| error.in_line(parser.line()))?;
        Ok(Self { body, has_generation_blocks: parser.has_generation_blocks })
    }
}

#[derive(Clone, Copy, Default)]
struct Place {
    is_in_branch: bool,
    is_in_loop: bool,
    is_in_macro: bool,
}

#[derive(Default)]
struct Parser {
    tokens: Vec<(Token, usize)>,
    at: usize,
    depth: usize,
    place: Place,
    names: Names,
    has_generation_blocks: bool,
}

impl Parser {
    fn line(&self) -> usize {
        self.tokens[self.at].1
    }

    fn token(&self) -> &Token {
        &self.tokens[self.at].0
    }

    fn sees_at(&self, ahead: usize, word: &str) -> bool {
        match self.tokens.get(self.at + ahead) {
            Some((Token::Name(name), _)) => name == word,
            Some((Token::Symbol(symbol), _)) => *symbol == word,
            _ => false,
        }
    }

    fn sees(&self, words: &[&str]) -> bool {
        words.iter().any(|word| self.sees_at(0, word))
    }

    fn skip_any(&mut self, words: &[&'static str]) -> Option<&'static str> {
        words.iter().copied().find(|word| self.sees_at(0, word)).inspect(|_| self.at += 1)
    }

    fn skip(&mut self, word: &'static str) -> bool {
        self.skip_any(&[word]).is_some()
    }

    fn expect(&mut self, word: &'static str) -> Result<()> {
        self.skip(word).then_some(()).ok_or_else(|| Error::new(format!("`{word}` is expected")))
    }

    fn name(&mut self) -> Result<String> {
        let Token::Name(name) = self.token().clone() else { return Err(Error::new("a name is expected")) };
        self.at += 1;
        Ok(name)
    }

    fn nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.depth += 1;
        let parsed =
            if self.depth > DEPTH_MAX { Err(Error::unsupported("so deep a nesting")) } else { parse(self) };
        self.depth -= 1;
        parsed
    }

    /// Items with commas between them, and the `end`.
    fn separated<T>(
        &mut self,
        end: &'static str,
        mut item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = Vec::new();
        while !self.skip(end) {
            items.push(item(self)?);
            if !self.sees(&[end]) {
                self.expect(",")?;
            }
        }
        Ok(items)
    }

    /// What `parse` gives, and the names in that, which do not count as the current block's.
    fn apart<T>(&mut self, place: Place, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, Names)> {
        let (place, names) = (std::mem::replace(&mut self.place, place), std::mem::take(&mut self.names));
        let parsed = parse(self)?;
        self.place = place;
        Ok((parsed, std::mem::replace(&mut self.names, names)))
    }

    fn note(&mut self, name: &str, is_set: bool) -> Result<()> {
        let is_special = match name {
            "self" | "true" | "false" | "none" | "True" | "False" | "None" => true,
            "varargs" | "kwargs" | "caller" => self.place.is_in_macro,
            "loop" => is_set,
            _ => false,
        };
        self.names.entry(name.into()).or_insert(is_set && !self.place.is_in_branch);
        if is_special { Err(Error::unsupported(format!("this use of `{name}`"))) } else { Ok(()) }
    }

    fn note_target(&mut self, target: &Target) -> Result<()> {
        match target {
            Target::Name(name) => self.note(name, true),
            Target::Attribute(namespace, _) => self.note(namespace, false),
            Target::Tuple(targets) => targets.iter().try_for_each(|it| self.note_target(it)),
        }
    }

    fn block(&mut self, place: Place, ends: &[&str]) -> Result<Block> {
        let (statements, names) =
            self.apart(Place { is_in_branch: false, ..place }, |it| it.statements(ends))?;
        Ok(Block { statements, names })
    }

    /// A block whose text is collected, from the end of its opening tag to its closing word.
    fn captured(&mut self, is_macro: bool, end: &'static str) -> Result<Block> {
        let place = Place { is_in_macro: is_macro || self.place.is_in_macro, ..Place::default() };
        let block = self.block(place, &[end])?;
        self.expect(end).map(|()| block)
    }

    /// From the end of a tag to the first of `ends`, or else the whole template.
    fn statements(&mut self, ends: &[&str]) -> Result<Vec<Statement>> {
        if !ends.is_empty() {
            self.skip(":");
            self.expect("%}")?;
        }
        let mut statements = Vec::new();
        loop {
            let (token, line) = self.tokens[self.at].clone();
            if token == Token::End {
                return ends
                    .last()
                    .map_or(Ok(statements), |end| Err(Error::new(format!("`{end}` is missing"))));
            }
            self.at += 1;
            let action = match token {
                Token::Data(data) if data.is_empty() => continue,
                Token::Data(data) => Action::Data(data),
                Token::Symbol("{{") => {
                    let printed = self.tuple(Self::expression)?;
                    self.expect("}}").map(|()| Action::Print(printed))?
                }
                _ if self.sees(ends) => return Ok(statements),
                _ => {
                    let action = self.nested(Self::action)?;
                    self.expect("%}").map(|()| action)?
                }
            };
            statements.push(Statement { action, line });
        }
    }

    fn action(&mut self) -> Result<Action> {
        Ok(match self.name()?.as_str() {
            "if" => self.branches()?,
            "for" => self.for_loop()?,
            "set" => {
                let target = self.target(true)?;
                let value = self.skip("=").then(|| self.tuple(Self::expression)).transpose()?;
                self.note_target(&target)?;
                match value {
                    Some(value) => Action::Set(target, value),
                    None => {
                        Action::Capture(Some(target), self.filters(false)?, self.captured(false, "endset")?)
                    }
                }
            }
            "with" => self.with()?,
            "filter" => Action::Capture(None, self.filters(true)?, self.captured(false, "endfilter")?),
            "macro" => self.definition()?,
            "generation" => {
                self.has_generation_blocks = true;
                // transformers makes it a macro.
                Action::Generation(self.captured(true, "endgeneration")?)
            }
            "break" if self.place.is_in_loop => Action::Break,
            "continue" if self.place.is_in_loop => Action::Continue,
            other => return Err(Error::unsupported(format!("`{other}` in this place"))),
        })
    }

    fn branches(&mut self) -> Result<Action> {
        let (place, mut branches) = (self.place, Vec::new());
        self.place.is_in_branch = true;
        while branches.is_empty() || self.skip("elif") {
            branches.push((self.tuple(Self::or)?, self.statements(&["elif", "else", "endif"])?));
        }
        let otherwise = if self.skip("else") { self.statements(&["endif"])? } else { Vec::new() };
        self.place = place;
        self.expect("endif").map(|()| Action::If(branches, otherwise))
    }

    fn for_loop(&mut self) -> Result<Action> {
        let (place, target) = (self.place, self.target(false)?);
        self.expect("in")?;
        let items = self.tuple(Self::or)?;
        let (condition, _) = self.apart(place, |it| {
            it.note_target(&target)?;
            it.skip("if").then(|| it.expression()).transpose()
        })?;
        let body = self.block(Place { is_in_loop: true, ..place }, &["else", "endfor"])?;
        let otherwise = self.skip("else").then(|| self.block(place, &["endfor"])).transpose()?;
        self.expect("endfor")?;
        Ok(Action::For(Box::new(For { target, items, condition, body, otherwise })))
    }

    fn with(&mut self) -> Result<Action> {
        let mut assignments = Vec::new();
        while !self.sees(&["%}"]) {
            if !assignments.is_empty() {
                self.expect(",")?;
            }
            let target = self.target(false)?;
            self.apart(self.place, |it| it.note_target(&target))?;
            self.expect("=")?;
            assignments.push((target, self.expression()?));
        }
        let body = self.block(self.place, &["endwith"])?;
        self.expect("endwith").map(|()| Action::With(assignments, body))
    }

    fn definition(&mut self) -> Result<Action> {
        let name = self.name()?;
        self.note(&name, true)?;
        self.expect("(")?;
        let parameter = |it: &mut Self| {
            let name = it.name()?;
            it.note(&name, true)?;
            Ok((name, it.skip("=").then(|| it.expression()).transpose()?))
        };
        let place = Place { is_in_macro: true, ..Place::default() };
        let (parameters, names) = self.apart(place, |it| it.separated(")", parameter))?;
        let mut body = self.captured(true, "endmacro")?;
        body.names.extend(names);
        Ok(Action::Macro(Macro { name, parameters, body }))
    }

    /// The filters of a block. Jinja would look up their variables inside the block, so they may have none.
    fn filters(&mut self, starts_at_once: bool) -> Result<Vec<(String, Arguments)>> {
        let (filters, names) = self.apart(self.place, |it| {
            let mut filters = Vec::new();
            while (starts_at_once && filters.is_empty()) || it.skip("|") {
                filters.push(it.filter()?);
            }
            Ok(filters)
        })?;
        names
            .is_empty()
            .then_some(filters)
            .ok_or_else(|| Error::unsupported("a variable in a block's filter"))
    }

    fn target(&mut self, may_be_attribute: bool) -> Result<Target> {
        let mut targets = Vec::new();
        while targets.is_empty() || self.skip(",") {
            targets.push(if self.skip("(") {
                let target = self.nested(|it| it.target(false))?;
                self.expect(")").map(|()| target)?
            } else {
                match (self.name()?, may_be_attribute && self.skip(".")) {
                    (namespace, true) => Target::Attribute(namespace, self.name()?),
                    (name, false) => Target::Name(name),
                }
            });
        }
        Ok(if targets.len() == 1 { targets.remove(0) } else { Target::Tuple(targets) })
    }

    /// One item, or a tuple of them if there is a comma.
    fn tuple(&mut self, item: fn(&mut Self) -> Result<Expression>) -> Result<Expression> {
        let first = item(self)?;
        if !self.sees(&[","]) {
            return Ok(first);
        }
        let mut items = vec![first];
        while self.skip(",") && !self.sees(&["}}", "%}", ")"]) {
            items.push(item(self)?);
        }
        Ok(Expression::Tuple(items))
    }

    fn expression(&mut self) -> Result<Expression> {
        self.nested(|it| {
            let mut value = it.or()?;
            while it.skip("if") {
                let condition = it.or()?;
                let otherwise = it.skip("else").then(|| it.expression().map(Box::new)).transpose()?;
                value = Expression::If(Box::new([condition, value]), otherwise);
            }
            Ok(value)
        })
    }

    fn chain(
        &mut self,
        operators: &[&'static str],
        operand: &dyn Fn(&mut Self) -> Result<Expression>,
    ) -> Result<Expression> {
        let mut left = operand(self)?;
        while let Some(operator) = self.skip_any(operators) {
            left = Expression::Binary(operator, Box::new([left, operand(self)?]));
        }
        Ok(left)
    }

    fn or(&mut self) -> Result<Expression> {
        self.chain(&["or"], &|it| it.chain(&["and"], &Self::not))
    }

    fn not(&mut self) -> Result<Expression> {
        if self.skip("not") {
            return Ok(Expression::Unary("not", self.nested(Self::not)?.into()));
        }
        let (first, mut others) = (self.arithmetic(0)?, Vec::new());
        loop {
            let is_not_in = self.sees_at(1, "in") && self.skip("not");
            let Some(operator) = self.skip_any(&COMPARISONS) else {
                return Ok(if others.is_empty() { first } else { Expression::Compare(first.into(), others) });
            };
            others.push((if is_not_in { "not in" } else { operator }, self.arithmetic(0)?));
        }
    }

    fn arithmetic(&mut self, level: usize) -> Result<Expression> {
        match ARITHMETIC.get(level) {
            Some(operators) => self.chain(operators, &|it| it.arithmetic(level + 1)),
            None => self.filtered(),
        }
    }

    fn filtered(&mut self) -> Result<Expression> {
        let mut value = self.signed()?;
        loop {
            value = match self.skip_any(&["|", "is"]) {
                Some("|") => {
                    self.filter().map(|(name, given)| Expression::Filter(value.into(), name, given))?
                }
                Some(_) => self.test(value)?,
                None => return Ok(value),
            }
        }
    }

    fn filter(&mut self) -> Result<(String, Arguments)> {
        Ok((self.name()?, if self.skip("(") { self.arguments()? } else { Vec::new() }))
    }

    fn test(&mut self, value: Expression) -> Result<Expression> {
        let (is_negated, name) = (self.skip("not"), self.name()?);
        let has_operand = match self.token() {
            Token::Symbol(symbol) => matches!(*symbol, "[" | "{"),
            _ => !self.sees(&["else", "or", "and"]),
        };
        let arguments = match self.skip("(") {
            true => self.arguments()?,
            false if has_operand => vec![(Passing::Position, self.nested(Self::postfixed)?)],
            false => Vec::new(),
        };
        let test = Expression::Test(value.into(), name, arguments);
        Ok(if is_negated { Expression::Unary("not", test.into()) } else { test })
    }

    fn arguments(&mut self) -> Result<Arguments> {
        let arguments = self.separated(")", |it| {
            let passing = match it.skip_any(&["*", "**"]) {
                Some("*") => Passing::Positions,
                Some(_) => Passing::Names,
                None if it.sees_at(1, "=") => Passing::Name(it.name().inspect(|_| it.at += 1)?),
                None => Passing::Position,
            };
            Ok((passing, it.expression()?))
        })?;
        let is_in_order = arguments.is_sorted_by_key(|(passing, _)| match passing {
            Passing::Position => 0,
            Passing::Positions => 1,
            Passing::Name(_) => 2,
            Passing::Names => 3,
        });
        is_in_order.then_some(arguments).ok_or_else(|| Error::unsupported("this order of arguments"))
    }

    fn signed(&mut self) -> Result<Expression> {
        match self.skip_any(&["-", "+"]) {
            Some(sign) => Ok(Expression::Unary(sign, self.nested(Self::signed)?.into())),
            None => self.postfixed(),
        }
    }

    fn postfixed(&mut self) -> Result<Expression> {
        let mut value = self.primary()?;
        loop {
            value = match self.skip_any(&[".", "[", "("]) {
                Some(".") if matches!(self.token(), Token::Integer(_)) => {
                    Expression::Item(Box::new([value, self.primary()?]))
                }
                Some(".") => Expression::Attribute(value.into(), self.name()?),
                Some("[") => self.subscript(value)?,
                Some(_) => Expression::Call(value.into(), self.arguments()?),
                None => return Ok(value),
            }
        }
    }

    fn subscript(&mut self, value: Expression) -> Result<Expression> {
        let bound = |it: &mut Self| if it.sees(&[":", "]"]) { Ok(Expression::None) } else { it.expression() };
        let start = if self.sees(&[":"]) { Expression::None } else { self.expression()? };
        let subscripted = if self.skip(":") {
            let stop = bound(self)?;
            let step = if self.skip(":") { bound(self)? } else { Expression::None };
            Expression::Slice(Box::new([value, start, stop, step]))
        } else {
            Expression::Item(Box::new([value, start]))
        };
        self.expect("]").map(|()| subscripted)
    }

    fn primary(&mut self) -> Result<Expression> {
        let token = self.token().clone();
        self.at += usize::from(token != Token::End);
        Ok(match token {
            Token::Name(name) => match name.as_str() {
                "true" | "True" => Expression::Boolean(true),
                "false" | "False" => Expression::Boolean(false),
                "none" | "None" => Expression::None,
                _ => self.note(&name, false).map(|()| Expression::Name(name))?,
            },
            Token::Text(mut text) => {
                while let Token::Text(more) = self.token() {
                    text += more;
                    self.at += 1;
                }
                Expression::Text(text)
            }
            Token::Integer(integer) => Expression::Integer(integer),
            Token::Float(float) => Expression::Float(float),
            Token::Symbol("(") if self.skip(")") => Expression::Tuple(Vec::new()),
            Token::Symbol("(") => {
                let inside = self.tuple(Self::expression)?;
                self.expect(")").map(|()| inside)?
            }
            Token::Symbol("[") => Expression::List(self.separated("]", Self::expression)?),
            Token::Symbol("{") => Expression::Map(self.separated("}", |it| {
                let key = it.expression()?;
                it.expect(":")?;
                Ok((key, it.expression()?))
            })?),
            _ => return Err(Error::new("an expression is expected")),
        })
    }
}
