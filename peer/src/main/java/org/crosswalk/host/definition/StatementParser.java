package org.crosswalk.host.definition;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.ATN;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.antlr.v4.runtime.tree.Trees;
import org.crosswalk.host.definition.syntax.DefinitionParser;

/** Parses one statement at a time, and stops at its first syntax error. */
final class StatementParser extends DefinitionParser {
    /** How deep an expression may be. Parsing, checking and evaluating all recurse. */
    static final int MAX_DEPTH = 100;

    /** A level costs the parser at most six rules, which is what a CASE takes. */
    private static final int MAX_RULE_DEPTH = 6 * MAX_DEPTH + 20;

    private final SyntaxErrors errors = new SyntaxErrors();
    private final boolean isProposal;

    StatementParser(boolean isProposal) {
        super(new CommonTokenStream(new ListTokenSource(List.of())));
        this.isProposal = isProposal;
        setInterpreter(new ParserATNSimulator(this, getATN(), ownCache(getATN()), new PredictionContextCache()));
        getInterpreter().setPredictionMode(PredictionMode.SLL);
        removeErrorListeners();
        setErrorHandler(errors);
    }

    /** ANTLR's usual cache is static, and would stay in every peer's heap for good. */
    static DFA[] ownCache(ATN atn) {
        return IntStream.range(0, atn.getNumberOfDecisions())
                .mapToObj(decision -> new DFA(atn.getDecisionState(decision), decision))
                .toArray(DFA[]::new);
    }

    <T extends ParserRuleContext> T parse(List<Token> statement, Function<DefinitionParser, T> rule) {
        setTokenStream(new CommonTokenStream(new ListTokenSource(statement)));
        try {
            T tree = rule.apply(this);
            if (isProposal) {
                Trees.findAllRuleNodes(tree, RULE_typeName)
                        .forEach(name -> TypeNames.requireKeptSize((TypeNameContext) name));
            }
            return tree;
        } catch (ParseCancellationException e) {
            if (e.getCause() instanceof RecognitionException failure) {
                throw errors.explain(failure, statement);
            }
            throw e;
        }
    }

    @Override
    public void enterRule(ParserRuleContext rule, int state, int ruleIndex) {
        checkDepth(rule);
        super.enterRule(rule, state, ruleIndex);
    }

    @Override
    public void enterRecursionRule(ParserRuleContext rule, int state, int ruleIndex, int precedence) {
        checkDepth(rule);
        super.enterRecursionRule(rule, state, ruleIndex, precedence);
    }

    /** Each level takes a token, so the start of a statement needs no counting. */
    private void checkDepth(ParserRuleContext rule) {
        if (getInputStream().index() > MAX_DEPTH && rule.depth() > MAX_RULE_DEPTH) {
            throw tooDeep(getCurrentToken());
        }
    }

    static Mistake tooDeep(Token where) {
        return new Mistake(where.getLine(), "an expression may be " + MAX_DEPTH + " levels deep");
    }
}
