//! The users of the pool. They are kept in the register, so they survive the loss of the store as jobs do.

use crate::api::leader::{Leader, LeaderError};
use crate::register::accounts::{Account, Accounts};
use crate::register_sync::publish;

impl Leader {
    /// Whose token has this hash, unless it is unknown or revoked.
    pub fn account(&self, token_hash: blake3::Hash) -> Result<Option<Account>, LeaderError> {
        self.with_accounts(|accounts| accounts.find(token_hash).cloned())
    }

    /// Every token that is in force, by user.
    pub fn accounts(&self) -> Result<Vec<Account>, LeaderError> {
        let mut all: Vec<Account> = self.with_accounts(|accounts| accounts.all().cloned().collect())?;
        all.sort_by(|left, right| left.user.cmp(&right.user));
        Ok(all)
    }

    /// Issues a token. Returns false if the user has another, or this one was revoked.
    pub async fn add_account(
        &self,
        token_hash: blake3::Hash,
        account: &Account,
    ) -> Result<bool, LeaderError> {
        self.change_accounts(|accounts| accounts.add(token_hash, account)).await
    }

    /// Revokes a user's token for good. Returns false if there was none.
    pub async fn revoke_account(&self, user: &str) -> Result<bool, LeaderError> {
        self.change_accounts(|accounts| accounts.revoke(user)).await
    }

    async fn change_accounts(&self, change: impl FnOnce(&mut Accounts) -> bool) -> Result<bool, LeaderError> {
        let outcome = self.with_accounts(change)?;
        publish(&self.term).await?;
        self.check_quorum()?;
        self.confirm().await.map(|()| outcome)
    }

    fn with_accounts<T>(&self, visit: impl FnOnce(&mut Accounts) -> T) -> Result<T, LeaderError> {
        self.check_quorum()?;
        Ok(visit(&mut self.term.state.lock().register.accounts))
    }
}
