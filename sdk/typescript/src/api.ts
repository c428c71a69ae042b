// Generated from a gateway's /v1/openapi.json by `npm run generate`. Do not edit it.

export type Account = {
    /** Deposits less withdrawals, with realised profit, fees and funding. */
    balance: Decimal;
    /** The balance with open profit at the marks. */
    equity: Decimal;
    grants: Grant[];
    height: number;
    id: number;
    initial_margin: Decimal;
    maintenance_margin: Decimal;
    open_orders: number;
    owner: number;
    positions: Position[];
};
export type AccountSummary = {
    balance: Decimal;
    equity: Decimal;
    id: number;
};
/** Unknown fields are errors: a misspelt `reduce_only` or `market` must not widen what a message does. */
export type Action = ActionPlace | ActionCancel | ActionReplace | ActionAmend | ActionCancelMany | ActionCancelLabel | ActionFenceLabel | ActionQuote | ActionProtect | ActionCancelAll | ActionDeadMan | ActionGrant | ActionLiftBreach | ActionClosePositions | ActionGrantSupervisor | ActionRevoke | ActionMintAgent | ActionWithdraw | ActionAddAccount | ActionPreventSelfTrades | ActionSetSigner | ActionTransfer | ActionSetLeverage | ActionMoveMargin | ActionRetireKey | ActionPrices | ActionOnboard | ActionOpenAccount | ActionDeposit | ActionFundInsurance | ActionListMarket | ActionHalt | ActionResume | ActionReduceOnly | ActionSetTiers | ActionSetFees | ActionSetWeight | ActionSetCapacity | ActionSetBudgets | ActionStopTrading | ActionStartTrading | ActionSetClock | ActionReopen | ActionSetTerms | ActionDelist | ActionAdminReplaceKey | ActionAdminFreeze | ActionAdminEnrol | ActionAdminCredit | ActionAdminReverse | ActionAdminPayFees | ActionAdminRestrict | ActionAdminDisconnect | ActionAdminOpenAccount | ActionAdminFundInsurance | ActionAdminAddOracle | ActionAdminRemoveOracle | ActionAdminSetOperatorKey | ActionAdminRemoveOperatorKey | ActionAdminDropProposal | ActionAdminRecallPayment | ActionAdminRecallStop;
/** Opens another account, with no money, for a holder that owns one. */
export type ActionAddAccount = {
    type: "add_account";
};
/** Registers a key as one more oracle, of 9 at most. */
export type ActionAdminAddOracle = {
    command: "add_oracle";
    public_key: Hex;
    type: "admin";
};
/** A deposit that can be repeated safely, looked up and reversed. */
export type ActionAdminCredit = {
    account: number;
    amount: Decimal;
    command: "credit";
    reference: string;
    type: "admin";
};
/** Closes the holder's connections. */
export type ActionAdminDisconnect = {
    command: "disconnect";
    holder: number;
    type: "admin";
};
/** Turns a proposal down, or takes it back. */
export type ActionAdminDropProposal = {
    command: "drop_proposal";
    id: Hex;
    type: "admin";
};
/** Onboards a holder, opens its account and credits it. For a key that is known it does none of these. */
export type ActionAdminEnrol = {
    command: "enrol";
    deposit: Decimal;
    public_key: Hex;
    reference: string;
    type: "admin";
    weight: number;
};
/** A frozen account loses its orders, and can place none, grant nothing and withdraw nothing. */
export type ActionAdminFreeze = {
    account: number;
    command: "freeze";
    frozen: boolean;
    type: "admin";
};
/** Puts money in the insurance fund. It cannot be reversed. */
export type ActionAdminFundInsurance = {
    amount: Decimal;
    command: "fund_insurance";
    reference: string;
    type: "admin";
};
/** Opens an account for a holder and credits it. If the reference is used it does neither. */
export type ActionAdminOpenAccount = {
    command: "open_account";
    deposit: Decimal;
    owner: number;
    reference: string;
    type: "admin";
};
/** Pays collected fees out of the venue, or into the insurance fund. */
export type ActionAdminPayFees = {
    amount: Decimal;
    command: "pay_fees";
    reference: string;
    to_insurance: boolean;
    type: "admin";
};
/** Gives the exact reference of a payment that release 0.4.0 or older made, so that any which looks the same names it too. */
export type ActionAdminRecallPayment = {
    command: "recall_payment";
    reference: string;
    type: "admin";
};
/** Says that this resting reduce-only order is a stop which fired under release 0.4.0. */
export type ActionAdminRecallStop = {
    command: "recall_stop";
    order: Key;
    sender: number;
    type: "admin";
};
/** Ends a named key for good. */
export type ActionAdminRemoveOperatorKey = {
    command: "remove_operator_key";
    sender: number;
    type: "admin";
};
/** Any but the last. `oracle` is its sender's number. */
export type ActionAdminRemoveOracle = {
    command: "remove_oracle";
    oracle: number;
    type: "admin";
};
/** Gives a sender a new key. The operator is 0, the oracle 1 and the reader 4294967295. */
export type ActionAdminReplaceKey = {
    command: "replace_key";
    public_key: Hex;
    sender: number;
    type: "admin";
};
/** Limits a holder's messages in the classes `make` and `take` together. Null lifts the limit. */
export type ActionAdminRestrict = {
    command: "restrict";
    holder: number;
    per_second?: number | null;
    type: "admin";
};
/** Takes a deposit back, if the account could withdraw that much. */
export type ActionAdminReverse = {
    command: "reverse";
    reference: string;
    type: "admin";
};
/**
 * Adds a named operator key, or changes the terms of the one that has this name and public key. `daily_limit` is
 *     what it may move in any 24 hours with no second key.
 */
export type ActionAdminSetOperatorKey = {
    command: "set_operator_key";
    daily_limit: Decimal;
    name: Label;
    public_key: Hex;
    roles: Role[];
    type: "admin";
};
/** Like `replace`, but the new order's size includes all that `old` has filled. */
export type ActionAmend = {
    old: Key;
    order: Order;
    type: "amend";
};
/**
 * Cancels the order with this key that is the sender's, or else on an account that it owns, even one that
 *     has not arrived yet.
 */
export type ActionCancel = {
    order: Key;
    type: "cancel";
};
/**
 * Cancels the sender's resting orders, and those on their way with smaller keys. With an `account` that
 *     the sender owns or supervises, it also covers that account's agents, or only `agent`.
 */
export type ActionCancelAll = {
    account?: number | null;
    agent?: number | null;
    market?: string | null;
    type: "cancel_all";
};
/** Cancels the sender's orders that have this label. It also stops those on their way with smaller keys. */
export type ActionCancelLabel = {
    label: Label;
    type: "cancel_label";
};
/** Cancels each of these that is the sender's own, or on an account that it owns. */
export type ActionCancelMany = {
    orders: OrderName[];
    type: "cancel_many";
};
/** Has the venue close the account's positions, for its owner or a supervisor. No `markets` means all of them. */
export type ActionClosePositions = {
    account: number;
    markets?: string[];
    /**
     * How far from the mark they may be closed. 100 if left out, and a supervisor may not allow more.
     */
    max_slippage_bps?: number | null;
    type: "close_positions";
};
/** Cancels all of the sender's orders once the venue's clock passes `at_ms`. Null disarms it. */
export type ActionDeadMan = {
    at_ms: number | null;
    /**
     * A number that gives this client a switch of its own, which the sender's other clients do not move. Without it, a
     *     null `at_ms` disarms all of them.
     */
    client?: number | null;
    type: "dead_man";
};
/** Closes a market for good, and settles its positions at `price`, or else at the mark. */
export type ActionDelist = {
    market: string;
    price?: null | Decimal;
    type: "delist";
};
export type ActionDeposit = {
    account: number;
    amount: Decimal;
    type: "deposit";
};
/** Stops the sender's orders with this label that have smaller keys and have not run. It cancels none that has. */
export type ActionFenceLabel = {
    account: number;
    label: Label;
    type: "fence_label";
};
export type ActionFundInsurance = {
    amount: Decimal;
    type: "fund_insurance";
};
/** Lets `agent` trade `account` from the next block on. No `markets` means all of them. */
export type ActionGrant = {
    account: number;
    agent: number;
    budget?: null | Budget;
    expires_ms?: number | null;
    limits?: null | Limits;
    markets?: string[];
    /** Lets the agent change the account's leverage and margin mode. */
    may_set_leverage?: boolean;
    type: "grant";
};
/**
 * A grant under which `agent` cannot trade, but may read the account, cancel all of its orders, close its positions, and
 *     revoke its agents other than supervisors.
 */
export type ActionGrantSupervisor = {
    account: number;
    agent: number;
    type: "grant_supervisor";
};
export type ActionHalt = {
    market: string;
    type: "halt";
};
/** Ends an agent's breach, stops the closing that it began, and counts losses afresh. */
export type ActionLiftBreach = {
    account: number;
    agent: number;
    type: "lift_breach";
};
export type ActionListMarket = {
    spec: MarketSpec;
    type: "list_market";
};
/** Registers an agent key that draws on the sender's own share. */
export type ActionMintAgent = {
    /**
     * That key's signature of the bytes `tidewater mint v1` and the sender's number, in 4 bytes,
     *     little-endian.
     */
    proof: string;
    public_key: Hex;
    type: "mint_agent";
};
/** Adds margin to an isolated position from the rest of its account, or takes it back if `amount` is negative. */
export type ActionMoveMargin = {
    account: number;
    amount: Decimal;
    market: string;
    type: "move_margin";
};
/** Operator only, as are all that follow. Registers a sender as a holder of its own. */
export type ActionOnboard = {
    public_key: Hex;
    type: "onboard";
    weight: number;
};
export type ActionOpenAccount = {
    deposit: Decimal;
    owner: number;
    type: "open_account";
};
/** Places an order, which is named by this message's key. */
export type ActionPlace = {
    order: Order;
    type: "place";
};
/** Says whether all of the sender's accounts count as one for self-trade prevention. */
export type ActionPreventSelfTrades = {
    across_accounts: boolean;
    type: "prevent_self_trades";
};
/** Oracle only: a price for each symbol. */
export type ActionPrices = {
    prices: {
        [key: string]: Decimal;
    };
    type: "prices";
};
/** Sets the sender's market-maker protection, and lets it quote again if that had tripped. Null turns it off. */
export type ActionProtect = {
    protection: null | Protection;
    type: "protect";
};
/** Sets all of the sender's quotes on one account in one market. */
export type ActionQuote = {
    ladder: Ladder;
    type: "quote";
};
/** Until `resume` or `halt`, the market takes only orders that close. It ends a halt. */
export type ActionReduceOnly = {
    market: string;
    type: "reduce_only";
};
/** Rejects orders that would take liquidity for this long from now. 0 ends a reopening. */
export type ActionReopen = {
    in_ms: number;
    type: "reopen";
};
/** Cancels `old` and places `order` under this message's key. */
export type ActionReplace = {
    old: Key;
    order: Order;
    type: "replace";
};
export type ActionResume = {
    market: string;
    type: "resume";
};
/** Ends a minted key for good: it loses its orders and its logins. For its minter and the operator. */
export type ActionRetireKey = {
    agent: number;
    type: "retire_key";
};
/** Ends a grant, and cancels the agent's orders on the account in the same block. */
export type ActionRevoke = {
    account: number;
    agent: number;
    close?: null | Close;
    type: "revoke";
};
export type ActionSetBudgets = {
    budgets: Budgets;
    type: "set_budgets";
};
export type ActionSetCapacity = {
    per_second: number;
    type: "set_capacity";
};
/** Says that the replicas' wall clocks are right. The venue's leaps forward to them, or slows until they catch up. */
export type ActionSetClock = {
    type: "set_clock";
};
/** Gives a holder's accounts fees of their own. Null leaves them with the markets'. */
export type ActionSetFees = {
    holder: number;
    rates: null | FeeRates;
    type: "set_fees";
};
/**
 * Sets how an account trades a market. No `leverage` is the market's greatest. An `isolated` position has margin of its
 *     own, and can lose only that.
 */
export type ActionSetLeverage = {
    account: number;
    isolated: boolean;
    leverage?: number | null;
    market: string;
    type: "set_leverage";
};
/** A gateway sends it for a link, when the link's wallet approves an agent. */
export type ActionSetSigner = {
    signer: Signer;
    type: "set_signer";
};
export type ActionSetTerms = {
    market: string;
    terms: Terms;
    type: "set_terms";
};
/** Sizes must rise, and leverages fall from below the market's. */
export type ActionSetTiers = {
    market: string;
    tiers: Tier[];
    type: "set_tiers";
};
export type ActionSetWeight = {
    holder: number;
    type: "set_weight";
    weight: number;
};
export type ActionStartTrading = {
    type: "start_trading";
};
/** Stops all orders, liquidations and withdrawals. Cancels still run. */
export type ActionStopTrading = {
    type: "stop_trading";
};
/** Moves money between two of the sender's accounts. */
export type ActionTransfer = {
    amount: Decimal;
    from: number;
    to: number;
    type: "transfer";
};
export type ActionWithdraw = {
    account: number;
    amount: Decimal;
    type: "withdraw";
};
/** A block that holds messages of the operator's: when the first ran, and the operator's key until then. */
export type Activity = {
    height: number;
    public_key: Hex;
    time_ms: number;
};
/** A `reference` is the operator's own name for a payment, of 1 to 128 bytes. Each can be used once, for ever. */
export type Admin = AdminReplaceKey | AdminFreeze | AdminEnrol | AdminCredit | AdminReverse | AdminPayFees | AdminRestrict | AdminDisconnect | AdminOpenAccount | AdminFundInsurance | AdminAddOracle | AdminRemoveOracle | AdminSetOperatorKey | AdminRemoveOperatorKey | AdminDropProposal | AdminRecallPayment | AdminRecallStop;
/** Registers a key as one more oracle, of 9 at most. */
export type AdminAddOracle = {
    command: "add_oracle";
    public_key: Hex;
};
export type AdminAnswer = AdminAnswerSender | AdminAnswerFate | AdminAnswerPayment | AdminAnswerActivity | AdminAnswerOldKeysUntil | AdminAnswerOracles | AdminAnswerOperatorKeys | AdminAnswerProposals;
/** The oldest first. To go on, ask from just after the last one's time. */
export type AdminAnswerActivity = {
    about: "activity";
    blocks: Activity[];
};
export type AdminAnswerFate = {
    about: "fate";
    fate: Fate;
};
export type AdminAnswerOldKeysUntil = {
    about: "old_keys_until";
    height: number;
};
export type AdminAnswerOperatorKeys = {
    about: "operator_keys";
    keys: OperatorKey[];
};
export type AdminAnswerOracles = {
    about: "oracles";
    oracles: Oracle[];
};
/** `account` is null for a payment of fees. `reversed` is a block's height. */
export type AdminAnswerPayment = {
    about: "payment";
    account?: number | null;
    amount: Decimal;
    height: number;
    reversed?: number | null;
};
export type AdminAnswerProposals = {
    about: "proposals";
    proposals: Proposal[];
};
export type AdminAnswerSender = {
    about: "sender";
    /** The first 1,000 accounts that it owns, and those of them that are frozen. */
    accounts: number[];
    frozen: number[];
    holder: number;
    /** Its newest key. */
    public_key: Hex;
    restricted_per_s?: number | null;
    retired: boolean;
    sender: number;
};
/** A deposit that can be repeated safely, looked up and reversed. */
export type AdminCredit = {
    account: number;
    amount: Decimal;
    command: "credit";
    reference: string;
};
/** Closes the holder's connections. */
export type AdminDisconnect = {
    command: "disconnect";
    holder: number;
};
/** Turns a proposal down, or takes it back. */
export type AdminDropProposal = {
    command: "drop_proposal";
    id: Hex;
};
/** Onboards a holder, opens its account and credits it. For a key that is known it does none of these. */
export type AdminEnrol = {
    command: "enrol";
    deposit: Decimal;
    public_key: Hex;
    reference: string;
    weight: number;
};
/** A frozen account loses its orders, and can place none, grant nothing and withdraw nothing. */
export type AdminFreeze = {
    account: number;
    command: "freeze";
    frozen: boolean;
};
/** Puts money in the insurance fund. It cannot be reversed. */
export type AdminFundInsurance = {
    amount: Decimal;
    command: "fund_insurance";
    reference: string;
};
/** Opens an account for a holder and credits it. If the reference is used it does neither. */
export type AdminOpenAccount = {
    command: "open_account";
    deposit: Decimal;
    owner: number;
    reference: string;
};
/** Pays collected fees out of the venue, or into the insurance fund. */
export type AdminPayFees = {
    amount: Decimal;
    command: "pay_fees";
    reference: string;
    to_insurance: boolean;
};
export type AdminQuery = AdminQueryKeyOwner | AdminQuerySender | AdminQueryFate | AdminQueryPayment | AdminQueryActivity | AdminQueryOldKeysUntil | AdminQueryOracles | AdminQueryOperatorKeys | AdminQueryProposals;
/** One page of the blocks in which the operator acted. */
export type AdminQueryActivity = {
    about: "activity";
    since_ms: number;
};
export type AdminQueryFate = {
    about: "fate";
    key: Key;
    sender: number;
};
/** The sender that has this key, or once had it. */
export type AdminQueryKeyOwner = {
    about: "key_owner";
    public_key: Hex;
};
/** The last block in which a replaced key of the operator's may still have acted, under an earlier release. */
export type AdminQueryOldKeysUntil = {
    about: "old_keys_until";
};
export type AdminQueryOperatorKeys = {
    about: "operator_keys";
};
export type AdminQueryOracles = {
    about: "oracles";
};
export type AdminQueryPayment = {
    about: "payment";
    reference: string;
};
/** The payments that await a second key. */
export type AdminQueryProposals = {
    about: "proposals";
};
export type AdminQuerySender = {
    about: "sender";
    sender: number;
};
/** Gives the exact reference of a payment that release 0.4.0 or older made, so that any which looks the same names it too. */
export type AdminRecallPayment = {
    command: "recall_payment";
    reference: string;
};
/** Says that this resting reduce-only order is a stop which fired under release 0.4.0. */
export type AdminRecallStop = {
    command: "recall_stop";
    order: Key;
    sender: number;
};
/** Ends a named key for good. */
export type AdminRemoveOperatorKey = {
    command: "remove_operator_key";
    sender: number;
};
/** Any but the last. `oracle` is its sender's number. */
export type AdminRemoveOracle = {
    command: "remove_oracle";
    oracle: number;
};
/** Gives a sender a new key. The operator is 0, the oracle 1 and the reader 4294967295. */
export type AdminReplaceKey = {
    command: "replace_key";
    public_key: Hex;
    sender: number;
};
/** Limits a holder's messages in the classes `make` and `take` together. Null lifts the limit. */
export type AdminRestrict = {
    command: "restrict";
    holder: number;
    per_second?: number | null;
};
/** Takes a deposit back, if the account could withdraw that much. */
export type AdminReverse = {
    command: "reverse";
    reference: string;
};
/**
 * Adds a named operator key, or changes the terms of the one that has this name and public key. `daily_limit` is
 *     what it may move in any 24 hours with no second key.
 */
export type AdminSetOperatorKey = {
    command: "set_operator_key";
    daily_limit: Decimal;
    name: Label;
    public_key: Hex;
    roles: Role[];
};
export type Answer = AnswerFate | AnswerMarkets | AnswerBook | AnswerAccount | AnswerFees | AnswerMargin | AnswerOpenOrders | AnswerStops | AnswerFills | AnswerShare | AnswerHeader | AnswerBlock | AnswerAudit | AnswerPolicy | AnswerError | AnswerStatus | AnswerRisk | AnswerAdminSender | AnswerAdminFate | AnswerAdminPayment | AnswerAdminActivity | AnswerAdminOldKeysUntil | AnswerAdminOracles | AnswerAdminOperatorKeys | AnswerAdminProposals | AnswerFillHistory | AnswerOrderHistory | AnswerLedger | AnswerCertificate | AnswerCertificates | AnswerTickers | AnswerDays | AnswerTrades | AnswerFundingRates | AnswerCandles | AnswerAccounts | AnswerGrants | AnswerSigners | AnswerUsage | AnswerDetails;
export type AnswerAccount = {
    account: Account;
    type: "account";
};
/** One page, in order of number. Ask again after the last while `more`. */
export type AnswerAccounts = {
    accounts: AccountSummary[];
    more: boolean;
    type: "accounts";
};
/** The oldest first. To go on, ask from just after the last one's time. */
export type AnswerAdminActivity = {
    about: "activity";
    blocks: Activity[];
    type: "admin";
};
export type AnswerAdminFate = {
    about: "fate";
    fate: Fate;
    type: "admin";
};
export type AnswerAdminOldKeysUntil = {
    about: "old_keys_until";
    height: number;
    type: "admin";
};
export type AnswerAdminOperatorKeys = {
    about: "operator_keys";
    keys: OperatorKey[];
    type: "admin";
};
export type AnswerAdminOracles = {
    about: "oracles";
    oracles: Oracle[];
    type: "admin";
};
/** `account` is null for a payment of fees. `reversed` is a block's height. */
export type AnswerAdminPayment = {
    about: "payment";
    account?: number | null;
    amount: Decimal;
    height: number;
    reversed?: number | null;
    type: "admin";
};
export type AnswerAdminProposals = {
    about: "proposals";
    proposals: Proposal[];
    type: "admin";
};
export type AnswerAdminSender = {
    about: "sender";
    /** The first 1,000 accounts that it owns, and those of them that are frozen. */
    accounts: number[];
    frozen: number[];
    holder: number;
    /** Its newest key. */
    public_key: Hex;
    restricted_per_s?: number | null;
    retired: boolean;
    sender: number;
    type: "admin";
};
export type AnswerAudit = {
    audit: Audit;
    type: "audit";
};
export type AnswerBlock = {
    block: Block;
    type: "block";
};
export type AnswerBook = {
    book: Book;
    type: "book";
};
export type AnswerCandles = {
    candles: Candle[];
    type: "candles";
};
export type AnswerCertificate = {
    certificate: KeyCertificate;
    type: "certificate";
};
export type AnswerCertificates = {
    certificates: Certificate[];
    type: "certificates";
};
/** One candle for the last 24 hours, of each market that has traded in them. */
export type AnswerDays = {
    days: Candle[];
    type: "days";
};
export type AnswerDetails = {
    details: Details;
    type: "details";
};
export type AnswerError = {
    error: Problem;
    type: "error";
};
export type AnswerFate = {
    fate: Fate;
    type: "fate";
};
export type AnswerFees = {
    fees?: null | FeeRates;
    type: "fees";
};
export type AnswerFillHistory = {
    fill_history: Page_FillRow;
    type: "fill_history";
};
/** Whole blocks' fills. Ask again from `next`. */
export type AnswerFills = {
    fills: FillAt[];
    next: number;
    type: "fills";
};
export type AnswerFundingRates = {
    funding_rates: Page_FundingRateRow;
    type: "funding_rates";
};
/** One page, in order of account and agent. Ask again after the last while `more`. */
export type AnswerGrants = {
    grants: FullGrant[];
    height: number;
    more: boolean;
    type: "grants";
};
export type AnswerHeader = {
    header: Header;
    type: "header";
};
export type AnswerLedger = {
    ledger: Page_LedgerRow;
    type: "ledger";
};
export type AnswerMargin = {
    margin: Margin;
    type: "margin";
};
export type AnswerMarkets = {
    markets: Market[];
    type: "markets";
};
/** One page, in order of name. Ask again after the last while `more`. */
export type AnswerOpenOrders = {
    more: boolean;
    orders: OpenOrder[];
    type: "open_orders";
};
export type AnswerOrderHistory = {
    order_history: Page_OrderRow;
    type: "order_history";
};
export type AnswerPolicy = {
    policy: Policy;
    type: "policy";
};
export type AnswerRisk = {
    risk: MarketRisk[];
    type: "risk";
};
export type AnswerShare = {
    share: Share;
    type: "share";
};
export type AnswerSigners = {
    signers: Signer[];
    type: "signers";
};
export type AnswerStatus = {
    status: Status;
    type: "status";
};
/** Likewise. */
export type AnswerStops = {
    more: boolean;
    stops: WaitingStop[];
    type: "stops";
};
export type AnswerTickers = {
    height: number;
    tickers: Ticker[];
    time_ms: number;
    type: "tickers";
};
export type AnswerTrades = {
    trades: Page_TradeRow;
    type: "trades";
};
export type AnswerUsage = {
    type: "usage";
    usage: Usage;
};
/** All money at one instant. */
export type Audit = {
    /** By account number. */
    accounts: Holdings[];
    fees: Decimal;
    height: number;
    insurance: Decimal;
    markets: Market[];
};
/** Why a balance changed. In the four kinds of fill, the amount is the realised `profit` less the fee. */
export type BalanceCause = BalanceCauseDeposit | BalanceCauseWithdrawal | BalanceCauseTrade | BalanceCauseLiquidation | BalanceCauseDeleveraging | BalanceCauseSettlement | BalanceCauseFunding | BalanceCausePenalty | BalanceCauseInsurance | BalanceCauseReversal | BalanceCauseOpening | BalanceCauseTransfer;
export type BalanceCauseDeleveraging = {
    market: string;
    profit: Decimal;
    type: "deleveraging";
};
export type BalanceCauseDeposit = {
    type: "deposit";
};
/** A position of `size`, negative if short, paid `rate_ppb` billionths of its value. */
export type BalanceCauseFunding = {
    market: string;
    rate_ppb: number;
    size: Decimal;
    type: "funding";
};
export type BalanceCauseInsurance = {
    type: "insurance";
};
export type BalanceCauseLiquidation = {
    market: string;
    profit: Decimal;
    type: "liquidation";
};
/** The balance that the account had when its venue was upgraded from 0.1.0, which kept no ledger. */
export type BalanceCauseOpening = {
    type: "opening";
};
export type BalanceCausePenalty = {
    type: "penalty";
};
/** The operator took a deposit back. */
export type BalanceCauseReversal = {
    type: "reversal";
};
export type BalanceCauseSettlement = {
    market: string;
    profit: Decimal;
    type: "settlement";
};
export type BalanceCauseTrade = {
    market: string;
    profit: Decimal;
    type: "trade";
};
/** To or from this account of the same owner. */
export type BalanceCauseTransfer = {
    other: number;
    type: "transfer";
};
/** The venue numbers its withdrawals from 1, without gaps. */
export type BalanceCauseWithdrawal = {
    number: number;
    type: "withdrawal";
};
export type Block = {
    header: Header;
    records: Record[];
};
/** Levels from the best price outwards. It holds all of block `height`, and may hold cancels of the next. */
export type Book = {
    asks: Level[];
    bids: Level[];
    height: number;
    market: string;
};
/** An account's loss has reached an agent's limit. */
export type Breach = {
    account: number;
    agent: number;
    loss: Decimal;
    max_loss: Decimal;
    on_breach: OnBreach;
    time_ms: number;
};
/** What an agent may put at risk, over all of its markets. Both limits count the whole account, whoever traded. */
export type Budget = {
    max_loss?: null | Decimal;
    /**
     * Only with `max_loss`: how far from the mark a position may be closed once that is reached. 100 if left out.
     */
    max_slippage_bps?: number | null;
    max_total_value?: null | Decimal;
    on_breach?: null | OnBreach;
};
/** Each class's guaranteed percentage of capacity. They sum to 100. */
export type Budgets = {
    cancel: number;
    exit: number;
    make: number;
    take: number;
};
/** A period's trades on the book. */
export type Candle = {
    close: Decimal;
    high: Decimal;
    low: Decimal;
    market: string;
    open: Decimal;
    start_ms: number;
    trades: number;
    /** In the quote currency. */
    turnover: Decimal;
    /** In the asset. */
    volume: Decimal;
};
/** For consecutive batches of one lane, which one anchor ordered. */
export type Certificate = {
    anchor: number;
    /** Of the last batch, in hex. It covers those before. */
    digest: string;
    first_batch: number;
    /**
     * The block whose input they are.
     */
    height: number;
    /** Names that run of the worker, in hex. */
    incarnation: string;
    /** `cancels`, `heavy` or `orders`. */
    lane: string;
    last_batch: number;
    /** The four that gave receipts. */
    replicas: number[];
    /** The lane's author, as `worker-REPLICA-SHARD`. */
    worker: string;
};
export type Challenge = {
    challenge: Hex;
    /**
     * The newest block that this gateway has published.
     */
    height: number;
    /**
     * The venue's clock, by which keys are judged.
     */
    time_ms: number;
};
/**
 * A traffic type with a guaranteed part of capacity.
 */
export type Class = "exit" | "cancel" | "make" | "take";
export type ClassUsage = {
    class: Class;
    /**
     * What its messages have lately cost, as a percentage of their list price.
     */
    cost_percent: number;
    /**
     * The share less that. A message beyond it may be throttled, and is then told when to retry.
     */
    left_per_s: number;
    /** Whether the holder is now held to its share. */
    limited: boolean;
    /**
     * What the holder has lately offered through all of its keys and gateways, refused or not.
     */
    offered_per_s: number;
    share_per_s: number;
};
/** The venue closes the account's positions in the markets of the grant that is revoked. */
export type Close = {
    /**
     * How far from the mark they may be closed. 100 if left out, and a supervisor may not allow more.
     */
    max_slippage_bps?: number | null;
};
/**
 * Names a row, alike at every gateway. Among withdrawals it has a third part.
 * @example 1042-17
 */
export type Cursor = string;
/**
 * An exact decimal number. It is never a JSON number, which many parsers would round.
 * @example 101.25
 */
export type Decimal = string;
/** Each is there only where it applies. */
export type Details = {
    average_price?: null | Decimal;
    /**
     * What the message used of its share, if that is more than its list price.
     */
    cost?: number | null;
    /** True if a take was cut short because its holder's share was spent. */
    cut?: boolean;
    fee?: null | Decimal;
    highest_price?: null | Decimal;
    lowest_price?: null | Decimal;
    margin_lacking?: null | Decimal;
    /** Each of the oracle's prices that was not taken. */
    refused_prices?: RefusedPrice[];
    value?: null | Decimal;
};
/** What the engine did. */
export type Effect = EffectPlaced | EffectCancelled | EffectSwept | EffectRegistered | EffectOpened | EffectListed | EffectDone | EffectRejected | EffectPartlyPriced | EffectQuoted;
/** `size` left the book. If the order had not run yet it now never will, and `market` is null. */
export type EffectCancelled = {
    market?: string | null;
    size: Decimal;
    type: "cancelled";
};
export type EffectDone = {
    type: "done";
};
export type EffectListed = {
    market_id: number;
    type: "listed";
};
export type EffectOpened = {
    account: number;
    type: "opened";
};
/**
 * The oracle's prices were taken, except for `refused` of them. The first of those is named, and the
 *     outcome's details list them all.
 */
export type EffectPartlyPriced = {
    market?: string | null;
    market_id: number;
    message: string;
    reason: Rejection;
    refused: number;
    type: "partly_priced";
};
/** An order traded `filled` at once, and left `resting` on the book. */
export type EffectPlaced = {
    filled: Decimal;
    market: string;
    resting: Decimal;
    type: "placed";
};
/** A mass quote ran. These are the slots that now hold an order. */
export type EffectQuoted = {
    asks: number[];
    bids: number[];
    type: "quoted";
};
export type EffectRegistered = {
    sender: number;
    type: "registered";
};
export type EffectRejected = {
    message: string;
    reason: Rejection;
    type: "rejected";
};
/** A cancel-all or a revocation took this many orders off the books. */
export type EffectSwept = {
    orders: number;
    type: "swept";
};
/** A request that did nothing. */
export type Failure = {
    error: Problem;
};
/** What the venue knows of a key. `fingerprint` is that of the action's binary form. */
export type Fate = FateRan | FateCommitted | FateUnseen | FateNeverRan | FateTooOld;
/** It runs when its block is sealed. */
export type FateCommitted = {
    fingerprint: number;
    type: "committed";
};
/**
 * Its deadline has passed, and no message of this sender ran with it or ever will. That says nothing of another
 *     sender's key, such as an agent's: an account's order history has those.
 */
export type FateNeverRan = {
    type: "never_ran";
};
export type FateRan = {
    fingerprint: number;
    outcome: Outcome;
    type: "ran";
};
/** Older than the kept history. */
export type FateTooOld = {
    type: "too_old";
};
/** Not seen so far among this sender's keys. It may still run. */
export type FateUnseen = {
    type: "unseen";
};
/**
 * In millionths of a fill's value. An account pays the lesser of its owner's and the market's. A maker's may be a rebate, which
 *     is never more than the taker pays.
 */
export type FeeRates = {
    maker_fee_ppm: number;
    taker_fee_ppm: number;
};
export type Fill = {
    maker?: null | Party;
    market: string;
    price: Decimal;
    size: Decimal;
    taker?: null | Party;
    taker_side: Side;
};
export type FillAt = {
    fill: Fill;
    height: number;
};
/** One account's side of a fill. */
export type FillRow = {
    /** Also the trade's id, which both sides share. */
    cursor: Cursor;
    fee: Decimal;
    /** `trade`, `liquidation`, `deleveraging` or `settlement`. */
    kind: string;
    maker: boolean;
    market: string;
    order?: null | OrderName;
    price: Decimal;
    profit?: null | Decimal;
    side: Side;
    size: Decimal;
    time_ms: number;
};
/** A grant in force, and how much of its budget is used. */
export type FullGrant = {
    account: number;
    agent: number;
    breach?: null | Breach;
    budget: Budget;
    /** The markets in which the venue has yet to close the positions, after that breach. */
    closing: string[];
    expires_ms?: number | null;
    limits: Limits;
    loss?: null | Decimal;
    /** Empty for all markets. */
    markets: string[];
    may_set_leverage: boolean;
    supervisor: boolean;
    /** What counts towards `max_total_value`. */
    total_value: Decimal;
};
export type Grant = {
    agent: number;
    expires_ms?: number | null;
    /** Empty for all markets. */
    markets: string[];
    /** The agent cannot trade, but may cancel any order, close positions and revoke other agents. Left out if false. */
    supervisor?: boolean;
};
export type Header = {
    body: Hex;
    /**
     * Entries that repeated a key.
     */
    duplicates: number;
    /**
     * Keys that ran.
     */
    executed: number;
    /** The hash of this header, which the next one names as its `parent`. */
    hash: Hex;
    height: number;
    parent: Hex;
    /** The hash of the whole state after this block. */
    state: Hex;
    /**
     * The venue's clock at the seal.
     */
    time_ms: number;
};
/** 32 bytes in hexadecimal. */
export type Hex = string;
export type Holdings = {
    balance: Decimal;
    positions: Position[];
};
/**
 * An idempotency key: a UUIDv7, whose first 48 bits are its creation time in Unix milliseconds. A sender's keys must
 *     rise, also within a millisecond: a cancel-all stops only the smaller keys that are still on their way.
 * @example 01a2cd6e-7f10-7c3a-9d41-5b0e8f6a2c17
 */
export type Key = string;
export type KeyCertificate = {
    /**
     * Which of the certificate's batches holds the message.
     */
    batch: number;
    certificate: Certificate;
    gateway: number;
    /**
     * When the message reached that gateway, by the venue's clock.
     */
    stamp_ms: number;
};
/**
 * A client's own name for an order: 1 to 36 bytes of text, with no control character.
 * @example bid-1
 */
export type Label = string;
/** All of a sender's quotes on one account in one market. A quote's place in its list is its slot. */
export type Ladder = {
    account: number;
    asks: Quote[];
    bids: Quote[];
    market: string;
};
export type Level = {
    price: Decimal;
    size: Decimal;
};
/** What an agent's orders must stay within. Values are taken at the mark. */
export type Limits = {
    /**
     * How far above the mark a buy may be priced, or below it a sell.
     */
    max_distance_bps?: number | null;
    max_order_value?: null | Decimal;
    max_position_value?: null | Decimal;
};
export type Lines = "all" | "funding" | "transfers";
export type Login = {
    challenge: Hex;
    public_key: Hex;
    /**
     * Ed25519, over the bytes `tidewater login v1`, the challenge's 32 bytes, and the SHA-256 hash of the
     *     gateway's TLS certificate in DER. A client that cannot see the certificate hashes `host:` and the host's name.
     */
    signature: string;
};
/** An account's margin. Its equity and margins leave out the isolated positions, but not their orders. */
export type Margin = {
    account: number;
    /** With the isolated positions' margin. */
    balance: Decimal;
    equity: Decimal;
    height: number;
    initial_margin: Decimal;
    maintenance_margin: Decimal;
    /** Each market with a position, a chosen leverage or isolation. */
    positions: PositionMargin[];
    withdrawable: Decimal;
};
export type Market = {
    /** The market is closed for good. An audit leaves this out. */
    delisted?: boolean | null;
    /** The market is halted or delisted. */
    halted: boolean;
    /**
     * Its number in the binary protocol.
     */
    id: number;
    mark: Decimal;
    open_interest: Decimal;
    /** It takes only orders that close. An audit leaves this out, and the tiers. */
    reduce_only?: boolean | null;
    spec: MarketSpec;
    /** The oracle's price is too old, so the market takes cancels only. */
    stale: boolean;
    tiers?: Tier[] | null;
};
/** A market's funding and limits. Rates are billionths of a position's value, which longs pay shorts. */
export type MarketRisk = {
    /** What the insurance fund would pay now towards the market's deficits, at most. */
    cover: Decimal;
    delisted: boolean;
    funded_at_ms: number;
    /**
     * The last rate that was charged, and when. Both are 0 before the first.
     */
    funding_rate_ppb: number;
    /** The margins of one lot. */
    initial_margin: Decimal;
    maintenance_margin: Decimal;
    market: string;
    max_open_interest: Decimal;
    /**
     * The rate for a whole hour, going by this hour's samples so far.
     */
    next_funding_rate_ppb: number;
    pending_price?: null | Decimal;
};
export type MarketSpec = {
    /**
     * How far from the mark an order may trade.
     */
    band_bps: number;
    /** The mark until the oracle's first price. */
    first_price: Decimal;
    lot: Decimal;
    /**
     * In millionths of a fill's value. Negative is a rebate.
     */
    maker_fee_ppm: number;
    max_leverage: number;
    min_size: Decimal;
    symbol: string;
    taker_fee_ppm: number;
    tick: Decimal;
};
/**
 * What follows when an agent's loss limit is reached. Either way the agent may then only close positions. With `close` the
 *     venue closes those in the grant's markets. With `freeze` they stay, so losses may go on.
 */
export type OnBreach = "close" | "freeze";
export type OpenOrder = {
    expires_ms?: number | null;
    label?: null | Label;
    market: string;
    order: OrderName;
    price: Decimal;
    reduce_only: boolean;
    remaining: Decimal;
    side: Side;
};
export type OperatorKey = {
    /** What it may move in any 24 hours with no second key, and how much of that it has. */
    daily_limit: Decimal;
    name: Label;
    /** Its newest. */
    public_key: Hex;
    removed: boolean;
    roles: Role[];
    sender: number;
    used_today: Decimal;
};
export type Oracle = {
    /** Towards a majority. One that was added counts from its first price. */
    counts: boolean;
    /**
     * In how many its price is far from the median.
     */
    far_markets: number;
    public_key: Hex;
    sender: number;
    /**
     * How many open markets it has not priced for 5 s.
     */
    silent_markets: number;
};
export type Order = {
    account: number;
    /**
     * If it has not run by this time, by the venue's clock, it is rejected. Once it rests, it stays.
     */
    deadline_ms?: number | null;
    /**
     * It is removed once the venue's clock has passed this time.
     */
    expires_ms?: number | null;
    label?: null | Label;
    market: string;
    /**
     * For a market order: how far from the mark it may trade.
     */
    max_slippage_bps?: number | null;
    price?: null | Decimal;
    reduce_only?: boolean;
    self_trade?: null | SelfTrade;
    side: Side;
    size: Decimal;
    time_in_force?: null | TimeInForce;
    trigger?: null | Trigger;
};
/** An order is named by its sender and its key. */
export type OrderName = {
    key: Key;
    sender: number;
};
export type OrderState = OrderStateWaiting | OrderStateOpen | OrderStateFilled | OrderStateCancelled | OrderStateRemoved | OrderStateLapsed | OrderStateRejected;
export type OrderStateCancelled = {
    type: "cancelled";
};
export type OrderStateFilled = {
    type: "filled";
};
/** What it could not fill at once was not to rest. */
export type OrderStateLapsed = {
    type: "lapsed";
};
export type OrderStateOpen = {
    type: "open";
};
export type OrderStateRejected = {
    reason: Rejection;
    type: "rejected";
};
export type OrderStateRemoved = {
    cause: Removal;
    type: "removed";
};
/** A stop that has yet to fire. */
export type OrderStateWaiting = {
    type: "waiting";
};
/** Final, replicated and the same from every gateway. */
export type Outcome = {
    details?: null | Details;
    effect: Effect;
    height: number;
};
export type Page_FillRow = {
    /** The span reaches into blocks that were not kept, so rows may be missing. */
    incomplete: boolean;
    /** Ask again after the last row's cursor. A page may be short and still have more. */
    more: boolean;
    rows: FillRow[];
};
export type Page_FundingRateRow = {
    /** The span reaches into blocks that were not kept, so rows may be missing. */
    incomplete: boolean;
    /** Ask again after the last row's cursor. A page may be short and still have more. */
    more: boolean;
    rows: FundingRateRow[];
};
export type Page_LedgerRow = {
    /** The span reaches into blocks that were not kept, so rows may be missing. */
    incomplete: boolean;
    /** Ask again after the last row's cursor. A page may be short and still have more. */
    more: boolean;
    rows: LedgerRow[];
};
export type Page_OrderRow = {
    /** The span reaches into blocks that were not kept, so rows may be missing. */
    incomplete: boolean;
    /** Ask again after the last row's cursor. A page may be short and still have more. */
    more: boolean;
    rows: OrderRow[];
};
export type Page_TradeRow = {
    /** The span reaches into blocks that were not kept, so rows may be missing. */
    incomplete: boolean;
    /** Ask again after the last row's cursor. A page may be short and still have more. */
    more: boolean;
    rows: TradeRow[];
};
/**
 * One side of a fill. A taker whose position the venue liquidates or closes has no order, and in auto-deleveraging neither
 *     side has.
 */
export type Party = {
    account: number;
    fee: Decimal;
    order?: null | OrderName;
};
/** Which candles to give: the last `limit` of those that reach into this time, oldest first. */
export type Period = {
    /** `1m` if left out, or `3m`, `5m`, `15m`, `30m`, `1h`, `2h`, `4h`, `8h`, `12h`, `1d`, `3d` or `1w`. */
    interval?: string | null;
    /**
     * 100 if left out, and 1,000 at most.
     */
    limit?: number | null;
    since_ms?: number | null;
    until_ms?: number | null;
};
export type Policy = {
    budgets: Budgets;
    /**
     * Messages admitted per second by the whole venue.
     */
    capacity: number;
    /** Holders whose weight is not 1. */
    weights: Weight[];
};
/** `size` and `cost` are negative for a short. */
export type Position = {
    cost: Decimal;
    market: string;
    size: Decimal;
};
/** `size` and `cost` are negative for a short. */
export type PositionMargin = {
    cost: Decimal;
    entry_price?: null | Decimal;
    /** Without orders. */
    initial_margin: Decimal;
    isolated_margin?: null | Decimal;
    /**
     * The least of the account's choice, the position's tier's and the market's.
     */
    leverage: number;
    liquidation_price?: null | Decimal;
    maintenance_margin: Decimal;
    mark: Decimal;
    market: string;
    open_profit: Decimal;
    size: Decimal;
};
export type Problem = {
    code: ProblemCode;
    /** For people. Its wording may change. */
    message: string;
    throttle?: null | Throttle;
};
export type ProblemCode = "throttled" | "unavailable" | "key_in_future" | "not_logged_in" | "invalid" | "not_found" | "forbidden" | "too_old" | "busy" | "epoch_ended" | "too_many_subscriptions" | "failed";
/** A payment that runs once another key sends the same `action`. */
export type Proposal = {
    action: Action;
    by: number;
    expires_ms: number;
    id: Hex;
};
/** The sender's orders are pulled once they have filled, as makers, for `limit` or more within `window_ms`. */
export type Protection = {
    limit: Decimal;
    window_ms: number;
};
export type Quantity = {
    price: Decimal;
    side: Side;
    size: Decimal;
};
export type Query = QueryFate | QueryMarkets | QueryBook | QueryAccount | QueryMargin | QueryFees | QueryOpenOrders | QueryStops | QueryFills | QueryShare | QueryUsage | QueryHeader | QueryBlock | QueryAudit | QueryPolicy | QueryStatus | QueryRisk | QueryAdminKeyOwner | QueryAdminSender | QueryAdminFate | QueryAdminPayment | QueryAdminActivity | QueryAdminOldKeysUntil | QueryAdminOracles | QueryAdminOperatorKeys | QueryAdminProposals | QueryFillHistory | QueryOrderHistory | QueryLedger | QueryWithdrawals | QueryCertificate | QueryCertificates | QueryTickers | QueryDays | QueryTrades | QueryFundingRates | QueryCandles | QuerySigners | QueryAccounts | QueryGrants | QueryOwnGrants | QueryDetails;
/** For the account's owner, its agents and the operator, as are `open_orders` and `fills`. */
export type QueryAccount = {
    account: number;
    type: "account";
};
/** The accounts that the sender owns. */
export type QueryAccounts = {
    after?: number | null;
    type: "accounts";
};
/** One page of the blocks in which the operator acted. */
export type QueryAdminActivity = {
    about: "activity";
    since_ms: number;
    type: "admin";
};
export type QueryAdminFate = {
    about: "fate";
    key: Key;
    sender: number;
    type: "admin";
};
/** The sender that has this key, or once had it. */
export type QueryAdminKeyOwner = {
    about: "key_owner";
    public_key: Hex;
    type: "admin";
};
/** The last block in which a replaced key of the operator's may still have acted, under an earlier release. */
export type QueryAdminOldKeysUntil = {
    about: "old_keys_until";
    type: "admin";
};
export type QueryAdminOperatorKeys = {
    about: "operator_keys";
    type: "admin";
};
export type QueryAdminOracles = {
    about: "oracles";
    type: "admin";
};
export type QueryAdminPayment = {
    about: "payment";
    reference: string;
    type: "admin";
};
/** The payments that await a second key. */
export type QueryAdminProposals = {
    about: "proposals";
    type: "admin";
};
export type QueryAdminSender = {
    about: "sender";
    sender: number;
    type: "admin";
};
/** Operator only. */
export type QueryAudit = {
    type: "audit";
};
/** Operator only. */
export type QueryBlock = {
    height: number;
    type: "block";
};
/** `depth` is 20 if left out. */
export type QueryBook = {
    depth?: number | null;
    market: string;
    type: "book";
};
export type QueryCandles = {
    market: string;
    period?: Period;
    type: "candles";
};
/** For a key that ran. Only the operator may name another `sender`. */
export type QueryCertificate = {
    key: Key;
    sender?: number | null;
    type: "certificate";
};
/** Operator only. */
export type QueryCertificates = {
    height: number;
    type: "certificates";
};
/** The last 24 hours of one market, or of all. */
export type QueryDays = {
    market?: string | null;
    type: "days";
};
/** The numbers behind the outcome of one of the sender's own keys. */
export type QueryDetails = {
    key: Key;
    type: "details";
};
/** The fate of one of the sender's own keys. */
export type QueryFate = {
    key: Key;
    type: "fate";
};
/** Those of the account's owner, if it has its own. */
export type QueryFees = {
    account: number;
    type: "fees";
};
/** For the account's owner, its agents and the operator, as are `order_history` and `ledger`. */
export type QueryFillHistory = {
    account: number;
    span?: Span;
    type: "fill_history";
};
export type QueryFills = {
    account: number;
    from: number;
    type: "fills";
};
/** Likewise. */
export type QueryFundingRates = {
    market: string;
    span?: Span;
    type: "funding_rates";
};
/** An account's grants, with their limits and how much of them is used. An agent that is no supervisor gets only its own. */
export type QueryGrants = {
    account: number;
    /**
     * The last agent of the page before.
     */
    after?: number | null;
    type: "grants";
};
/** A kept block's header, or the newest. */
export type QueryHeader = {
    height?: number | null;
    type: "header";
};
export type QueryLedger = {
    account: number;
    lines?: Lines;
    span?: Span;
    type: "ledger";
};
/** An account's margin, and each position's leverage and liquidation price. */
export type QueryMargin = {
    account: number;
    type: "margin";
};
export type QueryMarkets = {
    type: "markets";
};
export type QueryOpenOrders = {
    account: number;
    after?: null | OrderName;
    type: "open_orders";
};
export type QueryOrderHistory = {
    account: number;
    span?: Span;
    type: "order_history";
};
/** Those that the sender holds, on any account. It is answered with `grants`. */
export type QueryOwnGrants = {
    /**
     * The last account of the page before.
     */
    after?: number | null;
    type: "own_grants";
};
export type QueryPolicy = {
    type: "policy";
};
/** Each market's funding rate and limits. */
export type QueryRisk = {
    type: "risk";
};
export type QueryShare = {
    type: "share";
};
/** Of the sender, if it is a link. */
export type QuerySigners = {
    type: "signers";
};
/** Whether an order can run now, and if not, why. */
export type QueryStatus = {
    type: "status";
};
/** The account's stops that have yet to fire. */
export type QueryStops = {
    account: number;
    after?: null | OrderName;
    type: "stops";
};
/** Of one market, or of all. */
export type QueryTickers = {
    market?: string | null;
    type: "tickers";
};
/** The newest first, unless `newest_first` is false. */
export type QueryTrades = {
    market: string;
    span?: Span;
    type: "trades";
};
/** The asker's cost and share in each class, and the capacity in force. */
export type QueryUsage = {
    type: "usage";
};
/** Operator only. Answered with `ledger`. */
export type QueryWithdrawals = {
    span?: Span;
    type: "withdrawals";
};
/** One slot of a ladder. A size of 0 leaves it empty. */
export type Quote = {
    price: Decimal;
    size: Decimal;
};
/** One thing that happened. The fills and removals that a message causes come before its `ran`. */
export type Record = RecordRan | RecordDuplicate | RecordExpired | RecordFill | RecordRemoved | RecordLevel | RecordFunding | RecordInsurance | RecordIsolatedMargin | RecordBalance | RecordFundingRate | RecordReduced | RecordSweep | RecordQuoted | RecordLabelled | RecordDetail | RecordCapacity | RecordMark | RecordFired | RecordBreach | RecordClosed;
/** An account's balance changed by `amount`, to `balance`. Every change has one of these. */
export type RecordBalance = {
    account: number;
    amount: Decimal;
    balance: Decimal;
    cause: BalanceCause;
    type: "balance";
};
/** The removal of the agent's orders follows. */
export type RecordBreach = {
    breach: Breach;
    type: "breach";
};
/** The cost a second that the machines were found to carry, or null once they set no limit. */
export type RecordCapacity = {
    per_s?: number | null;
    type: "capacity";
};
/**
 * The venue has closed some of a position, or has found none left to close. Its fills come before this, and it will try
 *     again for what is `left`.
 */
export type RecordClosed = {
    account: number;
    /**
     * Whose breach or revocation it follows.
     */
    agent?: number | null;
    filled: Decimal;
    left: Decimal;
    market: string;
    type: "closed";
};
/** A number behind the outcome of a message, whose `ran` follows. */
export type RecordDetail = {
    details: Details;
    message: OrderName;
    type: "detail";
};
/** An entry repeated a key and did nothing. */
export type RecordDuplicate = {
    key: Key;
    sender: number;
    type: "duplicate";
};
/** An entry was ordered after its key's deadline and did nothing. */
export type RecordExpired = {
    key: Key;
    sender: number;
    type: "expired";
};
export type RecordFill = {
    fill: Fill;
    type: "fill";
};
/** A stop fired, and ran as `order`. Its fills come before this. If it `waits_again`, the rest is a stop once more. */
export type RecordFired = {
    effect: Effect;
    name: OrderName;
    order: Order;
    type: "fired";
    waits_again: boolean;
    /** What its grant's largest order kept out of `order`. */
    withheld: Decimal;
};
/** The `funding_rate` that follows, as money per lot, rounded towards zero. */
export type RecordFunding = {
    market: string;
    per_lot: Decimal;
    type: "funding";
};
/** Longs owe shorts this many billionths of their positions' value at `price`. */
export type RecordFundingRate = {
    market: string;
    price: Decimal;
    rate_ppb: number;
    type: "funding_rate";
};
/** The insurance fund paid this to an account, or took it if negative. */
export type RecordInsurance = {
    account: number;
    amount: Decimal;
    type: "insurance";
};
/**
 * An isolated position's margin is now `margin`. `moved` came from the rest of its account, or went there if negative.
 *     Any other part of the change is that account's last `balance`.
 */
export type RecordIsolatedMargin = {
    account: number;
    margin: Decimal;
    market: string;
    moved: Decimal;
    type: "isolated_margin";
};
/** An order's label, its own or inherited. Its `ran` follows. */
export type RecordLabelled = {
    account: number;
    label: Label;
    order: OrderName;
    type: "labelled";
};
/** The size at a price when the block ended. */
export type RecordLevel = {
    market: string;
    price: Decimal;
    side: Side;
    size: Decimal;
    type: "level";
};
/** The mark at which a position is liquidated. Its fill is the next record. */
export type RecordMark = {
    market: string;
    price: Decimal;
    type: "mark";
};
/** A mass quote put an order on the book, or else was told why not. */
export type RecordQuoted = {
    name: OrderName;
    order: Order;
    rejection?: null | Rejection;
    type: "quoted";
};
/** `action` is null if it was rejected and names a market that this gateway does not know. */
export type RecordRan = {
    account?: number | null;
    action?: null | Action;
    effect: Effect;
    key: Key;
    sender: number;
    type: "ran";
};
/** A resting reduce-only order lost this much of its size, since the position no longer backs it. */
export type RecordReduced = {
    account: number;
    market: string;
    order: OrderName;
    size: Decimal;
    type: "reduced";
};
/** A resting order or a waiting stop ended, other than by filling, firing or a cancel of that one order. */
export type RecordRemoved = {
    account: number;
    cause: Removal;
    market: string;
    order: OrderName;
    size: Decimal;
    type: "removed";
};
/**
 * A large sweep. All that rested in its scope when it began is dead: `pending` of those orders have yet to
 *     get their `removed` record and to leave the public depth. A last record with 0 says that all have.
 */
export type RecordSweep = {
    account?: number | null;
    cause: Removal;
    market?: string | null;
    pending: number;
    sender?: number | null;
    type: "sweep";
};
export type RefusedPrice = {
    /** Null only if it is not listed and the message is not at hand. */
    market?: string | null;
    message: string;
    /**
     * Its place among the message's symbols, when those are sorted.
     */
    place: number;
    reason: Rejection;
};
/**
 * Why the engine rejected a message.
 */
export type Rejection = "not_authorised" | "unknown_account" | "unknown_market" | "unknown_sender" | "order_gone" | "cancelled_first" | "would_take" | "cannot_fill" | "would_not_reduce" | "margin" | "price_band" | "too_small" | "too_many_orders" | "halted" | "stale_oracle" | "already_exists" | "out_of_range" | "superseded" | "reopening" | "stopped" | "disks_full" | "open_interest" | "delisted" | "key_in_future" | "frozen" | "reference_used" | "unknown_reference" | "late" | "unknown_order" | "ambiguous" | "cancels_only" | "protected" | "grant_limit" | "overloaded" | "trigger_reached" | "too_many_stops" | "not_linkable" | "bad_leverage" | "bad_tiers" | "margin_mode_locked" | "not_isolated" | "awaits_approval" | "unknown_proposal" | "reference_taken" | "reference_unclear" | "total_value" | "loss_limit" | "leverage_not_granted" | "no_grant";
export type Removal = RemovalReplaced | RemovalCancelAll | RemovalDeadMan | RemovalRevoked | RemovalGrantExpired | RemovalSelfTrade | RemovalReduceOnly | RemovalMargin | RemovalLiquidation | RemovalDelisted | RemovalFrozen | RemovalCancelled | RemovalProtection | RemovalPair | RemovalEntry | RemovalExpired | RemovalBreach;
export type RemovalBreach = {
    type: "breach";
};
export type RemovalCancelAll = {
    type: "cancel_all";
};
export type RemovalCancelled = {
    type: "cancelled";
};
export type RemovalDeadMan = {
    type: "dead_man";
};
export type RemovalDelisted = {
    type: "delisted";
};
export type RemovalEntry = {
    type: "entry";
};
export type RemovalExpired = {
    type: "expired";
};
export type RemovalFrozen = {
    type: "frozen";
};
export type RemovalGrantExpired = {
    type: "grant_expired";
};
export type RemovalLiquidation = {
    type: "liquidation";
};
export type RemovalMargin = {
    type: "margin";
};
export type RemovalPair = {
    type: "pair";
};
export type RemovalProtection = {
    type: "protection";
};
export type RemovalReduceOnly = {
    type: "reduce_only";
};
export type RemovalReplaced = {
    by: Key;
    type: "replaced";
};
export type RemovalRevoked = {
    type: "revoked";
};
export type RemovalSelfTrade = {
    type: "self_trade";
};
/** One WebSocket text message. */
export type Reply = ReplyHello | ReplyLoggedIn | ReplyLoginFailed | ReplyCopy | ReplyAnswer | ReplyFeed | ReplyFeedEnded | ReplyPong | ReplyError | ReplyGoodbye;
export type ReplyAnswer = {
    answer: Answer;
    id: number;
    type: "answer";
};
/** About the submit `id`, which arrived when the gateway had published block `arrived`. */
export type ReplyCopy = {
    arrived: number;
    id: number;
    type: "copy";
    verdict: Verdict;
};
/** A message was too malformed to be answered in its own terms. It did nothing. */
export type ReplyError = {
    error: Problem;
    type: "error";
};
/** All that block `height` holds for the subscription `id`. */
export type ReplyFeed = {
    height: number;
    id: number;
    type: "feed";
    update: Update;
};
/** The subscription is over. Resume it from `next`, which is null if it never began. */
export type ReplyFeedEnded = {
    error: Problem;
    id: number;
    next?: number | null;
    type: "feed_ended";
};
/** The gateway is closing the connection. */
export type ReplyGoodbye = {
    reason: string;
    type: "goodbye";
};
/** The first message of a connection. */
export type ReplyHello = {
    challenge: Hex;
    gateway: number;
    height: number;
    time_ms: number;
    type: "hello";
    version: number;
};
export type ReplyLoggedIn = {
    holder: number;
    public_key: Hex;
    sender: number;
    type: "logged_in";
};
export type ReplyLoginFailed = {
    public_key: Hex;
    reason: string;
    type: "login_failed";
};
export type ReplyPong = {
    /** The gateway is cut off or slow. Prefer one that does not say so. */
    ailing?: boolean;
    height: number;
    id: number;
    time_ms: number;
    type: "pong";
};
/** One WebSocket text message. Replies carry the `id`, which the client chooses. */
export type Request = RequestLogin | RequestSubmit | RequestQuery | RequestSubscribe | RequestUnsubscribe | RequestPing | RequestExtend;
/** Asks for outcomes' details. It has no reply. */
export type RequestExtend = {
    type: "extend";
};
/**
 * `signature` is Ed25519 over the bytes `tidewater login v1`, the hello's challenge, and the SHA-256
 *     hash of the gateway's TLS certificate in DER.
 */
export type RequestLogin = {
    public_key: Hex;
    signature: string;
    type: "login";
};
export type RequestPing = {
    id: number;
    type: "ping";
};
/** Public data needs no `sender`, here and in `subscribe`. */
export type RequestQuery = {
    id: number;
    query: Query;
    sender?: number;
    type: "query";
};
/** One copy of a key. */
export type RequestSubmit = {
    action: Action;
    id: number;
    key: Key;
    sender: number;
    type: "submit";
};
/**
 * Streams `topic` from block `from`, or from now. To resume, pass the last height received plus 1.
 *
 *     `tickers`, `depth` and `margin` have no past. They start at the present, and `from` only keeps them from starting earlier.
 */
export type RequestSubscribe = {
    from?: number | null;
    id: number;
    sender?: number;
    topic: Topic;
    type: "subscribe";
};
export type RequestUnsubscribe = {
    id: number;
    type: "unsubscribe";
};
/**
 * What a named operator key may do.
 */
export type Role = "halts" | "markets" | "customers" | "money";
/**
 * What happens when an order would trade with a resting order of the same account.
 */
export type SelfTrade = "cancel_resting" | "cancel_incoming" | "cancel_both";
/** The holder's current share of each class, in messages a second. */
export type Share = {
    cancel: number;
    exit: number;
    make: number;
    take: number;
};
export type Side = "buy" | "sell";
export type Signer = {
    address: string;
    expires_ms?: number | null;
    name?: null | Label;
};
/** The node that computed a block. */
export type Source = Source0 | Source1;
export type Source0 = {
    replica: number;
};
export type Source1 = {
    follower: number;
};
/** Which rows to put on a page. */
export type Span = {
    after?: null | Cursor;
    /**
     * 100 if left out, and 1,000 at most.
     */
    limit?: number | null;
    newest_first?: boolean | null;
    /**
     * Rows from this time on, by the venue's clock.
     */
    since_ms?: number | null;
    /**
     * Rows before this time.
     */
    until_ms?: number | null;
};
/** Whether an order can run now, and if not, why. */
export type Status = {
    disks_full: boolean;
    fees: Decimal;
    halted: string[];
    height: number;
    insurance: Decimal;
    /**
     * How many markets are listed. Delisted ones count nowhere here.
     */
    markets: number;
    /**
     * Accounts that had negative equity when they were last reviewed.
     */
    negative_equity: number;
    /**
     * Until then, orders that would take liquidity are rejected.
     */
    reopening_until_ms?: number | null;
    stale: string[];
    /** The operator has stopped all trading and withdrawals, or has yet to confirm a leap of the clock. */
    stopped: boolean;
    time_ms: number;
};
export type Submission = {
    action: Action;
    key: Key;
};
export type Submitted = SubmittedAck | SubmittedOutcome | SubmittedRefused | SubmittedInDoubt | SubmittedExpired | SubmittedKeyReused | SubmittedTooOld;
/** The message is in a committed batch on four replicas' disks. Another verdict follows. */
export type SubmittedAck = {
    /**
     * The newest block that the gateway had published when this copy reached it.
     */
    arrived?: number | null;
    type: "ack";
};
/** The key's deadline has passed. It never ran and never will. */
export type SubmittedExpired = {
    /**
     * The newest block that the gateway had published when this copy reached it.
     */
    arrived?: number | null;
    type: "expired";
};
/** The gateway passed this copy on and then lost touch. It may still run. */
export type SubmittedInDoubt = {
    /**
     * The newest block that the gateway had published when this copy reached it.
     */
    arrived?: number | null;
    type: "in_doubt";
};
/** The key was used for other content, which stands. */
export type SubmittedKeyReused = {
    /**
     * The newest block that the gateway had published when this copy reached it.
     */
    arrived?: number | null;
    type: "key_reused";
};
/** `duplicate` says that this copy was answered without using share. */
export type SubmittedOutcome = {
    /**
     * The newest block that the gateway had published when this copy reached it.
     */
    arrived?: number | null;
    duplicate: boolean;
    outcome: Outcome;
    type: "outcome";
};
/** This copy entered no batch. That says nothing of other copies of the key. */
export type SubmittedRefused = {
    /**
     * The newest block that the gateway had published when this copy reached it.
     */
    arrived?: number | null;
    error: Problem;
    type: "refused";
};
/** The key is older than the kept history. This copy did not run. */
export type SubmittedTooOld = {
    /**
     * The newest block that the gateway had published when this copy reached it.
     */
    arrived?: number | null;
    type: "too_old";
};
/** Changes to a market's terms. A term that is left out stays as it is. */
export type Terms = {
    band_bps?: number | null;
    cover?: null | Decimal;
    maker_fee_ppm?: number | null;
    max_leverage?: number | null;
    max_open_interest?: null | Decimal;
    min_size?: null | Decimal;
    taker_fee_ppm?: number | null;
};
export type Throttle = {
    class: Class;
    /**
     * The holder's current share of that class.
     */
    rate_per_s: number;
    retry_after_ms: number;
};
/** A market as it stands. */
export type Ticker = {
    ask?: null | Level;
    bid?: null | Level;
    /** The market is closed for good. */
    delisted: boolean;
    /**
     * The last rate that was charged, in billionths of a position's value. Longs pay shorts.
     */
    funding_rate_ppb: number;
    /** The market is halted or delisted, or the whole venue takes only cancels. */
    halted: boolean;
    mark: Decimal;
    market: string;
    /**
     * The rate for a whole hour, going by this hour's samples so far.
     */
    next_funding_rate_ppb: number;
    open_interest: Decimal;
    /** It takes only orders that close. */
    reduce_only: boolean;
    /** Orders may rest, but none may take yet. */
    reopening: boolean;
    /** The oracle's price is too old, so the market takes only cancels. */
    stale: boolean;
};
/** A position of a size over `above` has at most this leverage, on all of it. */
export type Tier = {
    above: Decimal;
    max_leverage: number;
};
export type TimeInForce = "good_till_cancelled" | "post_only" | "immediate_or_cancel" | "fill_or_kill" | "market";
export type Token = {
    expires_in_s: number;
    holder: number;
    sender: number;
    token: string;
};
export type Topic = TopicHeaders | TopicBlocks | TopicBook | TopicDepth | TopicTrades | TopicTickers | TopicFills | TopicMargin | TopicAccount;
/** The account's orders and fills. */
export type TopicAccount = {
    account: number;
    type: "account";
};
/** Operator only. */
export type TopicBlocks = {
    type: "blocks";
};
/** A snapshot, unless resuming, and then changed levels. */
export type TopicBook = {
    market: string;
    type: "book";
};
/** The best `levels` of each side, as a `book_snapshot` whenever they change, but at most once in `interval_ms`. */
export type TopicDepth = {
    /**
     * 0, 100, 250 or 1000. By default 100.
     */
    interval_ms?: number | null;
    /**
     * 1, 5, 10, 20, 50 or 100. By default 20.
     */
    levels?: number | null;
    market: string;
    type: "depth";
};
/** The account's fills, each with its id, time and side. */
export type TopicFills = {
    account: number;
    type: "fills";
};
export type TopicHeaders = {
    type: "headers";
};
/** Its positions and margin as they stand, after each block that concerns it, and every 128 blocks. */
export type TopicMargin = {
    account: number;
    type: "margin";
};
/** The tickers of one market or of all, and then those that change. */
export type TopicTickers = {
    market?: string | null;
    type: "tickers";
};
export type TopicTrades = {
    market: string;
    type: "trades";
};
/** An order that has one waits off the book until the mark reaches `price`. */
export type Trigger = {
    entry?: null | Key;
    kind: TriggerKind;
    pair?: null | Key;
    price: Decimal;
    /** Its size is that of the position when it fires. The order's own size must be 0. */
    whole_position?: boolean;
};
/**
 * A `stop` to sell fires when the mark falls to its price, and a `take_profit` when it rises. For a buy it is the reverse.
 */
export type TriggerKind = "stop" | "take_profit";
export type Update = UpdateHeader | UpdateBlock | UpdateBookSnapshot | UpdateLevels | UpdateTrades | UpdateAccount | UpdateTickers | UpdateFills | UpdateMargin;
export type UpdateAccount = {
    records: Record[];
    type: "account";
};
export type UpdateBlock = {
    block: Block;
    source: Source;
    type: "block";
};
export type UpdateBookSnapshot = {
    book: Book;
    type: "book_snapshot";
};
export type UpdateFills = {
    fills: FillRow[];
    type: "fills";
};
export type UpdateHeader = {
    header: Header;
    source: Source;
    type: "header";
};
/** The new size at each changed price. 0 means that the level is gone. */
export type UpdateLevels = {
    levels: Quantity[];
    market: string;
    type: "levels";
};
export type UpdateMargin = {
    margin: Margin;
    type: "margin";
};
export type UpdateTickers = {
    tickers: Ticker[];
    type: "tickers";
};
/** Each trade's side is its taker's. */
export type UpdateTrades = {
    market: string;
    trades: Quantity[];
    type: "trades";
};
/** Rates are in cost a second. */
export type Usage = {
    /**
     * The capacity in force. It is below the operator's ceiling while the machines carry less.
     */
    capacity_per_s: number;
    ceiling_per_s: number;
    classes: ClassUsage[];
};
/** What the gateway says of one copy of a key. */
export type Verdict = VerdictAck | VerdictOutcome | VerdictRefused | VerdictInDoubt | VerdictExpired | VerdictKeyReused | VerdictTooOld;
/** The message is in a committed batch on four replicas' disks. Another verdict follows. */
export type VerdictAck = {
    type: "ack";
};
/** The key's deadline has passed. It never ran and never will. */
export type VerdictExpired = {
    type: "expired";
};
/** The gateway passed this copy on and then lost touch. It may still run. */
export type VerdictInDoubt = {
    type: "in_doubt";
};
/** The key was used for other content, which stands. */
export type VerdictKeyReused = {
    type: "key_reused";
};
/** `duplicate` says that this copy was answered without using share. */
export type VerdictOutcome = {
    duplicate: boolean;
    outcome: Outcome;
    type: "outcome";
};
/** This copy entered no batch. That says nothing of other copies of the key. */
export type VerdictRefused = {
    error: Problem;
    type: "refused";
};
/** The key is older than the kept history. This copy did not run. */
export type VerdictTooOld = {
    type: "too_old";
};
export type WaitingStop = {
    /** Its entry has yet to fill. */
    awaits_entry: boolean;
    /** By earlier firings. */
    filled: Decimal;
    name: OrderName;
    /** With the size that is left. */
    order: Order;
};
export type Weight = {
    holder: number;
    weight: number;
};
/** Longs paid shorts `rate_ppb` billionths of their positions' value at `price`. */
export type FundingRateRow = {
    cursor: Cursor;
    market: string;
    price: Decimal;
    rate_ppb: number;
    time_ms: number;
};
export type LedgerRow = {
    account: number;
    /** Negative if the account paid. */
    amount: Decimal;
    /** After the change. */
    balance: Decimal;
    cause: BalanceCause;
    cursor: Cursor;
    time_ms: number;
};
export type OrderRow = {
    cursor: Cursor;
    filled: Decimal;
    name: OrderName;
    order?: null | Order;
    status: OrderState;
    time_ms: number;
};
export type TradeRow = {
    /** Also the trade's id. */
    cursor: Cursor;
    /** `trade`, `liquidation`, `deleveraging` or `settlement`. */
    kind: string;
    market: string;
    price: Decimal;
    /** The taker's. */
    side: Side;
    size: Decimal;
    time_ms: number;
};
