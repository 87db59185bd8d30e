//! The users of the pool. They are kept in the register, so they survive the loss of the store as jobs do.

use crate::api::leader::{Leader, LeaderError, too_few_disks};
use crate::api::sequencer::Subject;
use crate::metastore::budget::TOKENS_BYTES_MAX;
use crate::register::{Account, Change, publish_surely};
use crate::term::Event;

impl Leader {
    /// Whose token has this hash, unless it is unknown or revoked.
    pub fn account(&self, token_hash: blake3::Hash) -> Result<Option<Account>, LeaderError> {
        self.check_quorum()?;
        let register = &self.term.state().register;
        let account = register.accounts().find(token_hash);
        // A token that is being issued or revoked is neither accepted nor denied.
        let is_witnessed = register.safe_accounts().is_none_or(|safe| safe.find(token_hash) == account);
        is_witnessed.then(|| account.cloned()).ok_or_else(too_few_disks)
    }

    /// Every token that is in force, by user. A change shows only once it is on the hosts' disks.
    pub fn accounts(&self) -> Result<Vec<Account>, LeaderError> {
        self.check_quorum()?;
        let state = self.term.state();
        let mut all =
            Vec::from_iter(state.register.safe_accounts().ok_or_else(too_few_disks)?.all().cloned());
        all.sort_by(|left, right| left.user.cmp(&right.user));
        Ok(all)
    }

    /// [`Leader::issue_token`], for a token that is never offered again after it was revoked.
    pub async fn add_account(
        &self,
        token_hash: blake3::Hash,
        account: &Account,
    ) -> Result<bool, LeaderError> {
        Ok(self.issue_token(|_| token_hash, account).await?.is_some())
    }

    /// Issues the token whose hash follows from a horizon, and returns that horizon. Returns `None` if the user has another
    /// token, or this one was revoked. The pool remembers no token that was revoked under an earlier horizon, so
    /// `token_hash` must differ for each.
    pub async fn issue_token(
        &self,
        token_hash: impl FnOnce(u64) -> blake3::Hash,
        account: &Account,
    ) -> Result<Option<u64>, LeaderError> {
        self.check_quorum()?;
        let is_new = || self.term.state().register.accounts().all().all(|other| other.user != account.user);
        if is_new() && self.term.state().register.accounts().needs_compaction() {
            publish_surely(&self.term).await?;
            self.term.handle(Event::Register(Change::CompactAccounts));
        }
        let horizon_now = || self.term.state().register.accounts().horizon_for(&account.user);
        let (horizon, subject) = (horizon_now(), Subject::User(account.user.clone()));
        let token_hash = token_hash(horizon);
        self.change_register(subject, is_new, Change::AddAccount { token_hash, horizon, account }).await?;
        if self.account(token_hash)?.as_ref() == Some(account) {
            return Ok(Some(horizon));
        }
        if !is_new() {
            return Ok(None);
        }
        let (is_full, needs_compaction) = {
            let state = self.term.state();
            (state.register.accounts().is_full(), state.register.accounts().needs_compaction())
        };
        if horizon != horizon_now() || is_full && needs_compaction {
            return Err(LeaderError::Unavailable(
                "the room of revoked tokens is being freed; try again".into(),
            ));
        }
        if is_full {
            return Err(LeaderError::Conflict(format!(
                "tokens may take {} KiB of the metadata store; revoke some that are not needed",
                TOKENS_BYTES_MAX >> 10
            )));
        }
        Ok(None)
    }

    /// Revokes a user's token for good. Returns false if there was none.
    pub async fn revoke_account(&self, user: &str) -> Result<bool, LeaderError> {
        let had_token = {
            let register = &self.term.state().register;
            let known = register.safe_accounts().into_iter().chain([register.accounts()]);
            known.flat_map(|accounts| accounts.all()).any(|account| account.user == user)
        };
        self.change_register(Subject::User(user.into()), || true, Change::RevokeAccount(user))
            .await
            .map(|()| had_token)
    }

    /// Returns once the change is safe.
    pub(super) async fn change_register(
        &self,
        subject: Subject,
        is_a_change: impl FnOnce() -> bool,
        change: Change<'_>,
    ) -> Result<(), LeaderError> {
        self.check_quorum()?;
        self.in_sequence(subject, is_a_change, || drop(self.term.handle(Event::Register(change))))?;
        let is_safe = publish_surely(&self.term).await?;
        self.check_quorum()?;
        is_safe.then_some(()).ok_or_else(too_few_disks)?;
        self.confirm().await
    }
}
