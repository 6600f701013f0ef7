// SPDX-License-Identifier: MIT
pragma solidity 0.8.30;

import "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import "@openzeppelin/contracts/utils/ReentrancyGuard.sol";
import "@openzeppelin/contracts/utils/math/Math.sol";
import "@openzeppelin/contracts/utils/math/SafeCast.sol";

using SafeERC20 for IERC20;

/// A constant-product market between one token and the wrapped coin, with a fee of 0.3%.
contract Pair is ERC20("", ""), ReentrancyGuard {
    IERC20 public token;
    IERC20 public coin;
    uint128 private tokenReserve;
    uint128 private coinReserve;

    event Swap(address indexed sender, address indexed to, bool sold, uint256 amountIn, uint256 amountOut);
    event Sync(uint256 tokenReserve, uint256 coinReserve);

    constructor(IERC20 token_, IERC20 coin_) {
        (token, coin) = (token_, coin_);
    }

    function reserves() external view returns (uint256, uint256) {
        return (tokenReserve, coinReserve);
    }

    /// Pays out for whatever the caller has already sent in.
    function swap(bool sold, uint256 amountOut, address to) external nonReentrant {
        (uint256 tokensBefore, uint256 coinsBefore) = (tokenReserve, coinReserve);
        (sold ? coin : token).safeTransfer(to, amountOut);
        (uint256 tokens, uint256 coins) = sync();
        uint256 amountIn = sold ? tokens - tokensBefore : coins - coinsBefore;
        (uint256 grown, uint256 shrunk) = sold ? (tokens, coins) : (coins, tokens);
        require((grown * 1000 - amountIn * 3) * shrunk >= tokensBefore * coinsBefore * 1000, "Pair: underpaid");
        emit Swap(msg.sender, to, sold, amountIn, amountOut);
    }

    function join(address to) external nonReentrant returns (uint256 shares) {
        uint256 before = Math.sqrt(uint256(tokenReserve) * coinReserve);
        (uint256 tokens, uint256 coins) = sync();
        uint256 added = Math.sqrt(tokens * coins) - before;
        shares = totalSupply() == 0 ? added : added * totalSupply() / before;
        _mint(to, shares);
    }

    function leave(uint256 shares, address to) external nonReentrant {
        uint256 supply = totalSupply();
        _burn(msg.sender, shares);
        token.safeTransfer(to, tokenReserve * shares / supply);
        coin.safeTransfer(to, coinReserve * shares / supply);
        sync();
    }

    function sync() private returns (uint256 tokens, uint256 coins) {
        (tokens, coins) = (token.balanceOf(address(this)), coin.balanceOf(address(this)));
        (tokenReserve, coinReserve) = (SafeCast.toUint128(tokens), SafeCast.toUint128(coins));
        emit Sync(tokens, coins);
    }
}

/// Swaps along a path of tokens, every step of which is to or from the wrapped coin.
contract Router {
    IERC20 public immutable coin;
    mapping(IERC20 => Pair) public pairs;

    error Slippage(uint256 got, uint256 wanted);

    constructor(IERC20 coin_) {
        coin = coin_;
    }

    function list(Pair pair) external {
        require(pair.coin() == coin && address(pairs[pair.token()]) == address(0), "Router: cannot list");
        pairs[pair.token()] = pair;
    }

    function swap(uint256 amountIn, uint256 leastOut, IERC20[] calldata path, address to, uint256 deadline)
        external
        returns (uint256 amount)
    {
        require(block.timestamp <= deadline, "Router: expired");
        amount = amountIn;
        path[0].safeTransferFrom(msg.sender, address(pairOf(path[0], path[1])), amount);
        for (uint256 i = 1; i < path.length; i++) {
            Pair pair = pairOf(path[i - 1], path[i]);
            bool sold = path[i] == coin;
            amount = quote(pair, sold, amount);
            pair.swap(sold, amount, i + 1 < path.length ? address(pairOf(path[i], path[i + 1])) : to);
        }
        require(amount >= leastOut, Slippage(amount, leastOut));
    }

    function quote(Pair pair, bool sold, uint256 amount) public view returns (uint256) {
        (uint256 tokens, uint256 coins) = pair.reserves();
        (uint256 reserveIn, uint256 reserveOut) = sold ? (tokens, coins) : (coins, tokens);
        return amount * 997 * reserveOut / (reserveIn * 1000 + amount * 997);
    }

    function pairOf(IERC20 a, IERC20 b) private view returns (Pair) {
        return pairs[a == coin ? b : a];
    }

    /// Pays each of a list, and skips the payments that fail.
    function disperse(IERC20 token, address[] calldata to, uint256 amount) external returns (uint256 paid) {
        for (uint256 i = 0; i < to.length; i++) {
            try token.transferFrom(msg.sender, to[i], amount) {
                paid++;
            } catch {}
        }
    }
}
