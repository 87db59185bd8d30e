//! Runs a template's statements, with Jinja's rules for scopes and loops.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::{Rc, Weak};

use super::parser::{
    Action, Arguments, Block, Expression, For, Macro, Names, Passing, Statement, Target, Template,
};
use super::value::{Given, Pairs};
use super::{Error, Result, Value, filters, methods, operators};

/// Of statements and expressions, through all calls of macros. A thread's stack has room for so many.
const DEPTH_MAX: usize = 500;
static NO_NAMES: Names = Names::new();

/// A conversation's text, and the assistant's byte ranges in it, in order.
#[derive(Default)]
pub struct Rendered {
    pub text: String,
    pub assistant: Vec<Range<usize>>,
    /// Where the text of the template's last loop ends.
    pub end_of_loops: usize,
}

impl Rendered {
    fn into_value<'t>(self) -> Result<Value<'t>> {
        match self.assistant.is_empty() {
            true => Ok(self.text.into()),
            false => Err(Error::unsupported("a `generation` block whose text is not printed at once")),
        }
    }
}

impl Template {
    /// The assistant's ranges are those of the `{% generation %}` blocks.
    pub fn render<'t>(&'t self, variables: BTreeMap<Cow<'t, str>, Value<'t>>) -> Result<Rendered> {
        let run = Rc::new(Run { variables, depth: Cell::new(0), namespaces: RefCell::default() });
        let scope = Scope { run, outer: None, names: &self.body.names, variables: RefCell::default() };
        Rc::new(scope).capture(&self.body)
    }
}

/// What all scopes of one rendering share.
struct Run<'t> {
    variables: BTreeMap<Cow<'t, str>, Value<'t>>,
    depth: Cell<usize>,
    namespaces: RefCell<Vec<Rc<RefCell<Pairs<'t>>>>>,
}

impl Drop for Run<'_> {
    /// Namespaces may hold each other in a chain of any length, so all are emptied before any is dropped.
    fn drop(&mut self) {
        self.namespaces.get_mut().iter().for_each(|it| drop(it.take()));
    }
}

/// The variables of one pass through a block. Only inner scopes keep it alive.
pub struct Scope<'t> {
    run: Rc<Run<'t>>,
    outer: Option<Rc<Self>>,
    names: &'t Names,
    variables: RefCell<BTreeMap<&'t str, Value<'t>>>,
}

#[derive(PartialEq)]
enum Flow {
    Next,
    Break,
    Continue,
}

impl<'t> Scope<'t> {
    fn inner(self: &Rc<Self>, names: &'t Names) -> Rc<Self> {
        Rc::new(Self {
            run: self.run.clone(),
            outer: Some(self.clone()),
            names,
            variables: RefCell::default(),
        })
    }

    fn look_up(&self, name: &str) -> Value<'t> {
        let mut is_hidden = false;
        for scope in std::iter::successors(Some(self), |it| it.outer.as_deref()) {
            if let Some(value) = scope.variables.borrow().get(name) {
                return value.clone();
            }
            is_hidden = *scope.names.get(name).unwrap_or(&is_hidden);
        }
        let function = || methods::FUNCTIONS.into_iter().find(|it| *it == name).map(Value::Function);
        self.run
            .variables
            .get(name)
            .cloned()
            .or_else(function)
            .filter(|_| !is_hidden)
            .unwrap_or(Value::Undefined)
    }

    fn set(&self, name: &'t str, value: Value<'t>) {
        self.variables.borrow_mut().insert(name, value);
    }

    fn assign(&self, target: &'t Target, value: Value<'t>) -> Result<()> {
        match target {
            Target::Name(name) => self.set(name, value),
            Target::Attribute(namespace, name) => {
                methods::set_attribute(&self.look_up(namespace), name, value)?
            }
            Target::Tuple(targets) => {
                let items = value.items()?;
                if items.len() != targets.len() {
                    return Err(Error::new(format!(
                        "{} values are assigned to {} names",
                        items.len(),
                        targets.len()
                    )));
                }
                targets
                    .iter()
                    .zip(items.iter())
                    .try_for_each(|(target, item)| self.assign(target, item.clone()))?
            }
        }
        Ok(())
    }

    fn nested<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let depth = self.run.depth.replace(self.run.depth.get() + 1);
        let result = if depth > DEPTH_MAX { Err(Error::unsupported("so deep a nesting")) } else { work() };
        self.run.depth.set(depth);
        result
    }

    fn capture(self: &Rc<Self>, block: &'t Block) -> Result<Rendered> {
        let mut out = Rendered::default();
        self.run_all(&block.statements, &mut out).map(|_| out)
    }

    fn run_all(self: &Rc<Self>, statements: &'t [Statement], out: &mut Rendered) -> Result<Flow> {
        for Statement { action, line } in statements {
            match self.nested(|| self.act(action, out)).map_err(|error| error.in_line(*line))? {
                Flow::Next => {}
                other => return Ok(other),
            }
        }
        Ok(Flow::Next)
    }

    fn act(self: &Rc<Self>, action: &'t Action, out: &mut Rendered) -> Result<Flow> {
        match action {
            Action::Data(data) => out.text += data,
            // Such a macro may have `generation` blocks.
            Action::Print(Expression::Call(callee, arguments)) => match self.value(callee)? {
                Value::Macro(called, home) => call_macro(called, &home, self.given(arguments)?, out)?,
                other => out.text += &call(&other, self.given(arguments)?)?.printed()?,
            },
            Action::Print(expression) => out.text += &self.value(expression)?.printed()?,
            Action::If(branches, otherwise) => {
                let taken =
                    super::value::position(branches, |(condition, _)| self.value(condition)?.is_true())?;
                return self.run_all(taken.map_or(otherwise, |at| &branches[at].1), out);
            }
            Action::For(statement) => {
                return self.repeat(statement, out).inspect(|_| out.end_of_loops = out.text.len());
            }
            Action::Set(target, expression) => self.assign(target, self.value(expression)?)?,
            Action::With(assignments, body) => {
                let scope = self.inner(&body.names);
                assignments.iter().try_for_each(|(target, it)| scope.assign(target, self.value(it)?))?;
                return scope.run_all(&body.statements, out);
            }
            Action::Capture(target, filters, body) => {
                let text = self.inner(&body.names).capture(body)?.into_value()?;
                let value = filters.iter().try_fold(text, |it, (name, more)| {
                    filters::filter(name, it, self.given(more)?)?.bounded()
                })?;
                match target {
                    Some(target) => self.assign(target, value)?,
                    None => out.text += value.text()?,
                }
            }
            Action::Macro(defined) => self.set(&defined.name, Value::Macro(defined, Rc::downgrade(self))),
            Action::Generation(body) => {
                let start = out.text.len();
                // Blocks inside it add nothing.
                out.text += &self.inner(&body.names).capture(body)?.text;
                out.assistant.push(start..out.text.len());
            }
            Action::Break => return Ok(Flow::Break),
            Action::Continue => return Ok(Flow::Continue),
        }
        Ok(Flow::Next)
    }

    fn repeat(self: &Rc<Self>, statement: &'t For, out: &mut Rendered) -> Result<Flow> {
        let (items, home) = (self.value(&statement.items)?.items()?, Rc::downgrade(self));
        let state = Rc::new(Loop {
            statement,
            home,
            items,
            tested: 0.into(),
            ahead: RefCell::default(),
            passed: RefCell::default(),
        });
        // Jinja runs `else` unless some pass has reached the end of the body.
        let mut has_reached_end = false;
        while let Some(item) = state.advance()? {
            let scope = self.inner(&statement.body.names);
            scope.set("loop", Value::Loop(state.clone()));
            scope.assign(&statement.target, item)?;
            match scope.run_all(&statement.body.statements, out)? {
                Flow::Next => has_reached_end = true,
                Flow::Continue => {}
                Flow::Break => break,
            }
        }
        match statement.otherwise.as_ref().filter(|_| !has_reached_end) {
            Some(block) => self.inner(&block.names).run_all(&block.statements, out),
            None => Ok(Flow::Next),
        }
    }

    fn given(&self, arguments: &'t Arguments) -> Result<Given<'t>> {
        let mut given = Given::default();
        for (passing, expression) in arguments {
            match (passing, self.value(expression)?) {
                (Passing::Position, value) => given.positional.push(value),
                (Passing::Positions, values) => given.positional.extend_from_slice(&values.items()?),
                (Passing::Name(name), value) => given.add_named(name, value)?,
                (Passing::Names, Value::Map(pairs)) => {
                    pairs.iter().try_for_each(|(name, value)| given.add_named(name.text()?, value.clone()))?
                }
                (Passing::Names, other) => return Err(other.refusal("`**` before")),
            }
        }
        Ok(given)
    }

    fn value(&self, expression: &'t Expression) -> Result<Value<'t>> {
        use Expression::{Binary, Call, Filter, List, Map, Tuple};
        let value = self.nested(|| self.evaluate(expression))?;
        if let (Call(..), Value::Namespace(pairs)) = (expression, &value) {
            self.run.namespaces.borrow_mut().push(pairs.clone());
        }
        match expression {
            Binary("and" | "or", _) => Ok(value),
            List(_) | Tuple(_) | Map(_) | Call(..) | Filter(..) | Binary(..) => value.bounded(),
            // The others make nothing that is larger than their parts.
            _ => Ok(value),
        }
    }

    fn evaluate(&self, expression: &'t Expression) -> Result<Value<'t>> {
        let all = |items: &'t [Expression]| items.iter().map(|it| self.value(it)).collect::<Result<Rc<_>>>();
        match expression {
            Expression::None => Ok(Value::None),
            Expression::Boolean(boolean) => Ok(Value::Boolean(*boolean)),
            Expression::Integer(integer) => Ok(Value::Integer(*integer)),
            Expression::Float(float) => Ok(Value::Float(*float)),
            Expression::Text(text) => Ok(text.as_str().into()),
            Expression::Name(name) => Ok(self.look_up(name)),
            Expression::List(items) => all(items).map(Value::List),
            Expression::Tuple(items) => all(items).map(Value::Tuple),
            Expression::Map(pairs) => {
                let pairs = pairs.iter().map(|(key, value)| Ok((self.value(key)?, self.value(value)?)));
                Value::map(pairs.collect::<Result<Vec<_>>>()?)
            }
            Expression::Attribute(value, name) => operators::attribute(&self.value(value)?, name),
            Expression::Item(parts) => operators::item(&self.value(&parts[0])?, &self.value(&parts[1])?),
            Expression::Slice(parts) => {
                let parts = all(&**parts)?;
                operators::slice(&parts[0], [1, 2, 3].map(|at| parts[at].clone()))
            }
            Expression::Call(callee, arguments) => call(&self.value(callee)?, self.given(arguments)?),
            Expression::Filter(value, name, more) => {
                filters::filter(name, self.value(value)?, self.given(more)?)
            }
            Expression::Test(value, name, more) => {
                filters::test(name, &self.value(value)?, self.given(more)?).map(Value::from)
            }
            Expression::Unary(operator, value) => operators::unary(operator, &self.value(value)?),
            Expression::Binary(operator @ ("and" | "or"), parts) => {
                let left = self.value(&parts[0])?;
                if left.is_true()? == (*operator == "or") { Ok(left) } else { self.value(&parts[1]) }
            }
            Expression::Binary(operator, parts) => {
                operators::binary(operator, &self.value(&parts[0])?, &self.value(&parts[1])?)
            }
            Expression::Compare(first, others) => {
                let mut left = self.value(first)?;
                for (operator, right) in others {
                    let right = self.value(right)?;
                    if !operators::compare(operator, &left, &right)? {
                        return Ok(false.into());
                    }
                    left = right;
                }
                Ok(true.into())
            }
            Expression::If(parts, otherwise) => match self.value(&parts[0])?.is_true()? {
                true => self.value(&parts[1]),
                false => otherwise.as_ref().map_or(Ok(Value::Undefined), |it| self.value(it)),
            },
        }
    }
}

fn call<'t>(callee: &Value<'t>, given: Given<'t>) -> Result<Value<'t>> {
    match callee {
        Value::Function(name) => methods::function(name, given),
        Value::Method(value, name) => methods::method(value, name, given),
        Value::Macro(called, home) => {
            let mut out = Rendered::default();
            call_macro(called, home, given, &mut out).and_then(|()| out.into_value())
        }
        _ => Err(callee.refusal("calling")),
    }
}

fn alive<'t>(home: &Weak<Scope<'t>>) -> Result<Rc<Scope<'t>>> {
    home.upgrade().ok_or_else(|| Error::unsupported("using a macro or a loop outside the block that made it"))
}

fn call_macro<'t>(
    called: &'t Macro,
    home: &Weak<Scope<'t>>,
    given: Given<'t>,
    out: &mut Rendered,
) -> Result<()> {
    let scope = alive(home)?.inner(&called.body.names);
    let arguments =
        given.bind_all(&Vec::from_iter(called.parameters.iter().map(|(name, _)| name.as_str())))?;
    for ((name, _), argument) in called.parameters.iter().zip(&arguments) {
        scope.set(name, argument.clone().unwrap_or(Value::Undefined));
    }
    for ((name, default), argument) in called.parameters.iter().zip(arguments) {
        if let (Some(default), None) = (default, argument) {
            scope.set(name, scope.value(default)?);
        }
    }
    scope.run_all(&called.body.statements, out).map(drop)
}

/// The variable `loop`. An item is tested only when it is first needed, since the body may change the outcome.
pub struct Loop<'t> {
    statement: &'t For,
    home: Weak<Scope<'t>>,
    pub(super) items: Rc<[Value<'t>]>,
    tested: Cell<usize>,
    /// The items that have passed the condition, and have not had their turn.
    ahead: RefCell<VecDeque<Value<'t>>>,
    /// Those that have, up to the current one.
    passed: RefCell<Vec<Value<'t>>>,
}

impl<'t> Loop<'t> {
    fn look_ahead(&self, count: usize) -> Result<()> {
        while let Some(item) = self.items.get(self.tested.get()).filter(|_| self.ahead.borrow().len() < count)
        {
            self.tested.set(self.tested.get() + 1);
            let mut kept = Some(item.clone());
            if let Some(condition) = &self.statement.condition {
                let scope = alive(&self.home)?.inner(&NO_NAMES);
                scope.assign(&self.statement.target, item.clone())?;
                kept = scope.value(condition)?.is_true()?.then(|| repacked(&scope, &self.statement.target));
            }
            self.ahead.borrow_mut().extend(kept);
        }
        Ok(())
    }

    fn upcoming(&self) -> Result<Option<Value<'t>>> {
        self.look_ahead(1).map(|()| self.ahead.borrow().front().cloned())
    }

    fn advance(&self) -> Result<Option<Value<'t>>> {
        self.look_ahead(1)?;
        Ok(self.ahead.borrow_mut().pop_front().inspect(|item| self.passed.borrow_mut().push(item.clone())))
    }

    pub(super) fn index0(&self) -> usize {
        self.passed.borrow().len() - 1
    }

    pub(super) fn length(&self) -> Result<usize> {
        self.look_ahead(usize::MAX).map(|()| self.passed.borrow().len() + self.ahead.borrow().len())
    }

    pub(super) fn attribute(self: &Rc<Self>, name: &str) -> Result<Value<'t>> {
        let index0 = self.index0();
        Ok(match name {
            "index0" => index0.into(),
            "index" => (index0 + 1).into(),
            "first" => (index0 == 0).into(),
            "last" => self.upcoming()?.is_none().into(),
            "length" => self.length()?.into(),
            "revindex" => (self.length()? - index0).into(),
            "revindex0" => (self.length()? - index0 - 1).into(),
            "previtem" => {
                index0.checked_sub(1).map_or(Value::Undefined, |at| self.passed.borrow()[at].clone())
            }
            "nextitem" => self.upcoming()?.unwrap_or(Value::Undefined),
            "depth" => Value::Integer(1),
            "depth0" => Value::Integer(0),
            "cycle" => Value::Method(Value::Loop(self.clone()).into(), "cycle"),
            _ => return Err(Error::unsupported(format!("`loop.{name}`"))),
        })
    }
}

/// A loop with a condition hands on what it has unpacked as a tuple.
fn repacked<'t>(scope: &Scope<'t>, target: &Target) -> Value<'t> {
    match target {
        Target::Name(name) | Target::Attribute(name, _) => scope.look_up(name),
        Target::Tuple(targets) => Value::Tuple(targets.iter().map(|it| repacked(scope, it)).collect()),
    }
}
